# Publishing the refitted classifier

**Problem.** Round t + 1 fits a classifier to version t, whose manifest is already signed and chained.

| Question | Options | Choice |
| --- | --- | --- |
| Which version owns it | A version of its own would renumber the rounds' results, and become a base. Version t cannot change. | A side output of version t + 1, on the mean step's path. It replays from that version's inputs. |
| How a member finds it | Version t + 1 is wrong after a rollback, a withdrawal or a restore. | The node computes `refitted_by`, and the client checks that manifest's `base_digest`. |
| Its catalog | With that of version t, it would lack the week's new products, and predict retired ones. | That of version t + 1 |
| Version t + 1 is withdrawn | An accident such as permuted labels corrupts the class statistics too. | It is not served. |
| How the whole file is verified | A digest in the manifest would make the coordinator read and hash the base before each publication. | The file names the classifier's digest. `verify` rebuilds it from two signed files, and needs the base for that. |
