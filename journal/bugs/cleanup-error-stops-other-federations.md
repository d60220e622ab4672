# One federation's error stopped the cleanup of the others

**Found by.** A reading of the code.

**Symptom.** With a damaged cleanup cursor in one federation, another one's expired inputs were still stored after 120 s. An independent test also saw a traceback of the cleanup during a deletion.

**Cause.** The first exception cancelled the other federations' steps in every pass. A deletion removes the records that a running step reads.

**Fix.** The cleanup and the writing of history pages finish every federation, and then raise the first error of one that still exists. Staged models and the recovery's hold have their own loop.

**Cost.** One read for each failed federation.

**Test.** `tests/node/test_cleanup_errors.py`.
