# A voter with an empty data directory accepts a retired certificate at first (open)

**Found by** a review of the start on an unmounted volume.

**Symptom.** After a start with an empty `data/`, one of the voter's four internal ports served a retired certificate for 0.5 and 0.7 s in two
runs. Without a quorum, the admission port keeps serving it.

**Cause.** The revocation list starts empty, and is filled from the metadata.

**Option considered.** The list could start from `revocations.json`. That record does not say whether a retired voter is still an etcd
member. Such a voter exits once its certificate is refused, although the quorum can need it.

**Test.** `test_voter_with_an_empty_data_directory_refuses_a_retired_certificate`, which is marked `xfail`.

**Later.** A node now keeps the serials outside its data directory too, and reads them from the quorum before etcd starts.
