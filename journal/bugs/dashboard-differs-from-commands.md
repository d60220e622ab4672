# The dashboard omitted or misstated five things

**Found by.** An independent test.

**Symptom.** Removed versions looked downloadable. A member whose corrected upload was merged showed only its rejection. One withdrawal had two figures. A removed operator got the sign-in form without a reason. Long names overlapped.

**Cause.** The table ignored `is_removed`. Only the open round's rejections knew of an accepted upload. The table gave the median difference, and the alert the relative change that decides. The reload discarded the reason. Grid rows kept their minimum height in a scrolling list.

**Fix.** A column marks removed models. Earlier rejections have `has_accepted_upload`. A withdrawn version's row has the alert's figure. The reason outlasts the reload. Rows take their content's height.

**Cost.** None.

**Test.** tests/known_issues/test_dashboard.py.
