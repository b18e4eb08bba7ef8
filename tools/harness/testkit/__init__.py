"""Process wrappers for the tests, the demo and the benchmarks."""
