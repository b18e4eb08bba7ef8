# Group commit
