# Retired classes and class files

**Problem.** A discontinued product, or a line such as `#N/A` that had become a class, stayed predictable for ever. Rows
cannot be removed, because members' label maps and production code index them.

| Published row | Assessment |
| --- | --- |
| A list in the metadata only | Code that takes the argmax of the logits ignores it. |
| A bias of -inf | Updates must be finite, and the loss of a member that still has images is not. |
| A bias of -10,000 | The row survives. But such a member's cross-entropy then has a constant gradient, and weight decay turns the bias into a large change. |
| The mean row, with a lower bias | It is never the argmax, and its logit is ordinary. But a mistaken retirement loses a class of which no member has images. |
| The mean row plus 1/64 of the row's difference from it | Chosen. The merge undoes it when it reads the base. |

Only the last was built. Five `Member`s retired 6 of 55 classes in rounds 3 and 4, and kept training on their images.
Neither the versions nor the refitted models predicted one, and the other classes stayed above 98%. In round 5 the
classes returned while the only holder of three of them was absent. Those three scored 99.0%, against 99.3% before.

## Class files

The first check looked for text around a block of numbers, and so missed `#N/A` within it. Now the form of three
quarters of the list is required of every name. Lengths alone cannot tell a list of UPCs that all lost their zero from
11-digit article numbers, but the check digit can, because zeros do not change it. Free text has no common form, so
it keeps a list of spreadsheet syntax.
