# Random index keys postpone the checkpoint

With indexes on random keys, 16 MiB of WAL change nearly every index buffer, and each checkpoint uploads them all. The default
`checkpoint_threshold` therefore grows to a quarter of the old index buffers that the checkpoint would rewrite, up to 128 MiB.
