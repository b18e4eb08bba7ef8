# Three benchmarks of dashboard traffic

Each prototype of reuse gained much less on a workload that its author had not seen. So `tenants`, `sliding` and `rollups` differ in
their keys, windows, changes and ways of passing values. [The benchmarks' page](../benchmarks/README.md#dashboard-traffic) describes them.

## Decisions

- **A repeat is a viewer's refresh.** With a probability of 0.7, a request copies the one of 3 s earlier, and goes to any reader.
  Zipf's coincidences add the rest. Copying a random earlier request would concentrate a short run on a few queries, and flatter a cache of one version.
- **Without repeats, tenants stay Zipf.** Each query gets another `column <> value`, which its scan must evaluate, so neither a result nor a partial aggregate fits twice.
- **Plain `ATTACH` runs bare autocommit statements.** Reading each request's version would add three statements to a request of about 3 ms. Polls bound the
  commit instead. An answer that is one commit stale passes only if its request overlaps the 0.2 s in which the reader advanced.
- **The oracle's results are stored,** keyed by the dataset, the text of all earlier commits, and the query. Otherwise checking costs as much as the run itself.
- **The data's clock is fast.** A commit of `sliding` moves the windows by 6.5 minutes, so every window's edge is new in each second.
