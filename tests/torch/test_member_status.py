"""``Member`` reports on each version, loads the approved one, and recovers from a withdrawal."""

import numpy as np
import pytest

from fedmerge import UploadRejectedError
from fedmerge.torch import Member
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_member import Alliance, create_batches, create_model, train_model


def test_members_withdraw_a_version_of_wrong_labels_and_continue_from_the_approved_one(
    create_federation, tmp_path
):
    alliance = Alliance(create_federation, tmp_path, quorum=4)

    def create_member(index, batches):
        model, held_out = create_model(), create_batches(index + 100)
        return Member(alliance.paths[index], model, batches, validation_loader=held_out), model

    def upload_update(index, classes=(0, 1, 2, 3)):
        batches = create_batches(index, classes)
        member, model = create_member(index, batches)
        version = member.start_round()
        train_model(member, model, batches * 3)
        return version, member.finish_round()

    def run_round(*arguments):
        receipts = [upload_update(index, *arguments)[1] for index in range(4)]
        return alliance.clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)

    good, bad = run_round(), run_round((1, 2, 3, 0))
    member, model = create_member(0, create_batches(0))
    assert member.load_version() == good
    np.testing.assert_array_equal(model[0].weight.detach(), alliance.read_weight(good))

    # Three members train from the version before the fourth report withdraws it.
    starts, receipts = zip(*map(upload_update, range(4)), strict=True)
    assert starts[:3] == (bad,) * 3 and starts[3].manifest.restores_version == good.number
    assert alliance.operator.get_version(bad).status == "withdrawn"
    with pytest.raises(UploadRejectedError, match="withdrew"):
        alliance.clients[0].wait_for_version(receipts[0])

    assert [upload_update(index)[0] for index in range(3)] == [starts[3]] * 3
    recovered = alliance.clients[3].wait_for_version(receipts[3], DEFAULT_TIMEOUT_SECONDS)
    loaded = [create_member(index, create_batches(index))[0].load_version() for index in range(4)]
    assert loaded == [starts[3]] * 3 + [recovered]
