# A replay on the cluster failed if the federation had a deleted one's name

**Found by.** A recorded history under faults, whose load deletes and recreates its federations.

**Symptom.** `replay --on-cluster` failed with `spec_not_found`, once the coordinator had restarted.

**Cause.** The check for zeros of both signs read the spec and the model under the manifest's public name, which is the internal name of
the deleted federation. The test of a successor passed because the cache still had that federation's equal spec.

**Fix.** Both reads use the internal name, and the test restarts the nodes first. No release had the fault.
