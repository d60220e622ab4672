"""The reasons for a discount or a rejection, and the report that the member gets."""

from enum import IntEnum

from fedmerge.merge.graph import InputReport


class Fault(IntEnum):
    NONE = 0
    NORM = 1
    LABELS = 2
    RANDOM = 3
    DISTANCE = 4
    DIVERGENCE = 5
    INPUTS = 6
    IMAGES = 7
    MISSING_BASE = 8


_MESSAGES = {
    Fault.NORM: (
        "The update's parameters, buffers or activations are far larger than those of the base model or of "
        "the other inputs. Check for diverged training and for the scaling of the training inputs."
    ),
    Fault.LABELS: (
        "The update's classes do not resemble the same classes in the other inputs. Check that the label "
        "order is that of the catalog, and that the preprocessing is that of the other members."
    ),
    Fault.IMAGES: (
        "The member's images resemble none of the other members' classes, so only the classes that no other "
        "input holds are taken from it. Check that the preprocessing is that of the other members."
    ),
    Fault.RANDOM: (
        "The update's weights are unrelated to its base model, unlike those of the other inputs. Load the "
        "base model before training, and upload the trained model."
    ),
    Fault.DISTANCE: (
        "The update's weights are much further from its base model than those of the other inputs. Check the "
        "learning rate, and that training started from the declared base_version."
    ),
    Fault.INPUTS: (
        "The scale of the member's training inputs is far from that of the other members. Check that they "
        "are divided by 255 and normalised as the others' are, and only once."
    ),
    Fault.MISSING_BASE: (
        "The update is late, and the merge lacks the model of its base_version, so it cannot separate the "
        "update's change from that of the newer versions. Train again from the latest version."
    ),
    Fault.DIVERGENCE: (
        "Training diverged: the model is less accurate on the member's own samples than its base model. "
        "Lower the learning rate."
    ),
}


def create_report(weight_factor: float, fault: int) -> InputReport:
    if fault == Fault.NONE:
        return InputReport()
    kind = Fault.DISTANCE if fault == Fault.DIVERGENCE else Fault(fault)
    code = None if weight_factor else f"outlier_{kind.name.lower()}"
    return InputReport(weight_factor, code, _MESSAGES[Fault(fault)])
