# A member with unfamiliar images lost its exclusive classes

**Found by** independent tests of the outlier stage, with inverted images.

**Cause.** Such images cause the same label conflict as wrong labels, and the merge then ignored all class statistics of that input.

**Fix.** `classifier/exclusive_classes.py` adds the means of the classes that no other input holds, if most of them displace no class
that the round or the base knows. Nothing else of that input is used.

**Measurements.** The rule was chosen on 16 seeds of `tests/properties`, with 24 classes and one member with inverted inputs. On 16 other
seeds, that member's exclusive classes reached 49% instead of 0% in version 4, and 46% if it joined in round 3. The other classes lost 2.8
points to the new ones, at worst 5.6, and the total rose from 63.8% to 71.3%.

**Cost.** Wrong labels can pass too, if the model knows neither those labels nor the true classes. With `benchmarks.accidents` on seed 106, a
discounted label order now costs up to 1.1 points instead of 0.1. On the small federations, it cost up to 2.8.

**Failed attempt.** Using every exclusive mean cost up to 19 points with wrong labels.

**Open.** The backbone and the shared classes learn nothing from that member.

**Tests.** `test_the_exclusive_classes_of_a_member_with_inverted_inputs_are_learned` in `tests/properties`, and four tests of
`tests/merge/test_outliers.py`. Two of those required the whole classifier to equal that of the peers. With exclusive classes, they now
require the peers' backbone and the peers' accuracy.
