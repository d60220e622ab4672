# A closed standard output gave a traceback

**Found by.** An independent test of the command line.

**Symptom.** `fedmerge status >&-` printed a traceback. With `2>&-`, error messages went to standard output.

**Cause.** Python sets a closed standard stream to None. `sys.stdout.isatty()` then fails, and `print(file=None)` uses standard output.

**Fix.** The command opens the null device for each closed standard stream.

**Test.** `test_closed_standard_stream_discards_its_output` in tests/cli/test_frame.py.

**Cost.** None.
