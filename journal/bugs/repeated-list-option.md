# A repeated list option kept only its last value

**Found by.** An independent test of the operator's tools.

**Symptom.** `--members a --members b,c,d` created a federation without `a`, and exited with 0. `--hosts`, `--events`,
`--members-file` and the catalog's `--file` did the same.

**Cause.** The options were declared as scalars, of which Typer keeps the last occurrence.

**Fix.** Every option that gives a list is declared as a list, and its occurrences are concatenated. `split_names` takes only a list.

**Test.** tests/cli/test_list_options.py.

**Cost.** A script can no longer override such an option by repeating it.
