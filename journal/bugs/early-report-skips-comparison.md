# The order of reports decided whether version 1 was compared

**Found by** an independent test of the core cluster.

**Symptom.** Eleven of twelve members had scored the initial model 0.9, and all scored version 1 at 0.1. The twelfth was among
the first five to report, and version 1 was approved and deployed.

**Cause.** With five reports but four comparisons, the review fell back to the approval without a comparison.

**Fix.** If three members have scored the initial model, the review waits for comparisons, as with any other reference. If one or
two have, it waits while the round is open and a third can follow. Fewer than three scores decide nothing, because the
verdict would reveal them.

**Cost.** Where only some members score the initial model, the first approval can come a round later.

**Test.** `test_comparison_with_the_initial_model_does_not_depend_on_the_report_order`.
