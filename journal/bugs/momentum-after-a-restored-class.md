# The round momentum continued the restoration of a retired class

**Found by** an independent test of the clients.

**Symptom.** Three members with diagonal importance; two classes were retired and added again. One version after their restoration, they had a bias of +8, and the other classes fell from 91% to 74%.

**Cause.** Without a mean step, `extrapolate_model` added half the difference between two versions. For a retired row, that difference is the retirement's bias offset of 16.

**Fix.** A row that either version has retired gets no momentum. `load_model` records the retired classes on the model for this.

**Test.** `test_extrapolation_keeps_the_rows_of_a_classifier_with_class_names` in tests/torch/test_recipe.py.
