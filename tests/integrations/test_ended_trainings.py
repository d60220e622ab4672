"""A callback resumes only the checkpoints of a training that the cluster can still merge."""

import pytest

from tests.integrations.scripts import STEP_COUNT, ImageFederation, Interruption
from tests.integrations.test_transformers import Interrupter, add_member, create_model, create_trainer


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


def count_resumed_steps(trainer):
    modes = []
    trainer.model.register_forward_pre_hook(lambda model, _: modes.append(model.training))
    trainer.train(resume_from_checkpoint=True)
    return modes.count(True)


def test_checkpoints_of_a_rejected_training_are_ignored(federation, tmp_path):
    add_member(trainer := create_trainer(tmp_path), federation.paths[0])
    trainer.train()
    federation.operator.reject_input("member-00", round_number=1)
    trainer = create_trainer(tmp_path, callbacks=[Interrupter], save_strategy="no")
    add_member(trainer, federation.paths[0])
    with pytest.raises(Interruption):
        trainer.train(resume_from_checkpoint=True)
    add_member(trainer := create_trainer(tmp_path), federation.paths[0])
    assert count_resumed_steps(trainer) == STEP_COUNT


def test_repeated_call_leaves_a_round_whose_base_was_withdrawn(federation, tmp_path):
    federation.publish_round(is_first_member_absent=True)
    callback = add_member(trainer := create_trainer(tmp_path, callbacks=[Interrupter]), federation.paths[0])
    with pytest.raises(Interruption):
        trainer.train()
    federation.operator.roll_back(0, round_number=2)
    trainer.remove_callback(Interrupter)
    assert (count_resumed_steps(trainer), callback.receipt.round) == (STEP_COUNT, 3)
