# A command of root blocked the owner of a directory volume

**Found by** an independent tester (a model), on the operator's commands.

**Symptom.** After one `sudo pailfs` command on a `file://` volume, its owner's commits blocked, or its manifest was unreadable.

**Cause.** New files and subdirectories belonged to root. Only the staging directories were given to the owner.

**Fix.** Root gives each new file and subdirectory the owner and the group of the volume's directory, and a subdirectory also its mode. At
first every user did, which locked out the readers in that user's own group.

**Cost.** A few system calls for each write of root.

**Test.** `test_commands_of_root_keep_the_owner_of_a_directory_volume`.

**A regression of that fix.** Each write of root reset the mode of an existing `.pailfs-staging`, which locked out readers that had been
given access to it. Only a directory that the write creates now gets the volume's owner and mode.
