# A full disk under standard output gave a traceback

**Found by.** An independent test of the clients and connectors.

**Symptom.** `fedmerge status --json >/dev/full` printed a traceback. With buffered output, the exit status was 120.

**Cause.** The error document was written to the same stream, and the interpreter flushed it again at exit.

**Fix.** A failed command omits an error document that it cannot write, and closes a standard output that it cannot flush.

**Test.** `test_unwritable_standard_output_gives_no_traceback` in tests/cli/test_frame.py.
