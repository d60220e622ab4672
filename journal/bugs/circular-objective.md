# The objective held the merge's own output

**Found by** an independent test.

**Symptom.** `fedmerge objective` passed any version. It rated one with an accuracy of 7% at 0.010, and the plain mean with 83% at 0.995.

**Cause.** A hidden layer's targets included the solver's result and the extrapolation, and the classifier's term was the distance from the fitted one.

**Fix.** Algorithm 5 scores hidden layers against the uploads, and the classifier by an estimated error. The guard accepts a solution that is not above
the plain mean. [The design](../design/objective-on-uploads.md#the-objective) has the choices, the measurements and what remains.

**Cost.** See the design's measurements.

**Test.** `test_objective_of_a_model_does_not_depend_on_the_extrapolation`, `test_objective_of_a_model_does_not_depend_on_the_fitted_classifier`, and
`tests/merge/classifier/test_estimated_error.py`.
