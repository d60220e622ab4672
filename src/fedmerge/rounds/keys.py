"""The keys of federations in the metadata store, each with the type of its value."""

from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.metadata.keys import Key
from fedmerge.metadata.request_log import RequestLog
from fedmerge.protocol.operator_messages import ChangeLimits, ReplayStatus, Review
from fedmerge.rounds import records

DELETION_PREFIX = "deletions/"
FEDERATION_PREFIX = "federations/"
REPLAY_PREFIX = "replays/"
STAGED_MODEL_PREFIX = "staged-models/"


def get_deletion_key(deletion_id: str) -> Key[records.Deletion]:
    return Key(DELETION_PREFIX + deletion_id, records.Deletion)


def get_staged_model_key(model_id: str) -> Key[records.StagedModelRecord]:
    return Key(STAGED_MODEL_PREFIX + model_id, records.StagedModelRecord)


class FederationKeys:
    """``name`` is the internal name. Federations of one public name share only the key ``federation``."""

    def __init__(self, name: str) -> None:
        self.replay_prefix = f"{REPLAY_PREFIX}{name}/"
        self.data_prefix = f"federation-data/{name}/"
        self.federation = Key(FEDERATION_PREFIX + records.get_public_name(name), records.Federation)
        self.tokens = Key(self.data_prefix + "tokens", records.TokenTable)
        self.cleanup_cursor = Key(self.data_prefix + "cleanup-cursor", records.CleanupCursor)
        # Every commit overwrites this key without reading it, and the seal guards on it.
        self.last_acceptance = Key(self.data_prefix + "last-acceptance", records.Acceptance)
        self.reported_delay = Key(self.data_prefix + "reported-delay", records.ReportedDelay)
        self.pending_rejections = Key(
            self.data_prefix + "pending-rejections", records.PendingRejections, is_compressed=True
        )
        self.upload_prefix = self.data_prefix + "uploads/"
        self.participation_prefix = self.data_prefix + "participations/"
        self.outcome_prefix = self.data_prefix + "outcomes/"
        self.version_prefix = self.data_prefix + "versions/"
        self.public_evaluation_prefix = self.data_prefix + "public-evaluations/"
        self.reference_prefix = self.data_prefix + "reference-inputs/"
        self.attachment_prefix = self.data_prefix + "attachments/"
        self.review_prefix = self.data_prefix + "reviews/"
        self.evaluation_prefix = self.data_prefix + "evaluations/"

    def get_spec_key(self, digest: str) -> Key[ModelSpec]:
        return Key(f"{self.data_prefix}specs/{digest}", ModelSpec, is_compressed=True)

    def get_reference_key(self, digest: str) -> Key[records.ReferenceFile]:
        return Key(self.reference_prefix + digest, records.ReferenceFile)

    def get_attachment_key(self, digest: str) -> Key[records.ReferenceFile]:
        return Key(self.attachment_prefix + digest, records.ReferenceFile)

    def get_training_config_key(self, revision: int) -> Key[TrainingConfig]:
        return Key(f"{self.data_prefix}training-configs/{revision}", TrainingConfig)

    def get_request_key(self, digest: str) -> Key[MergeRequest]:
        return Key(f"{self.data_prefix}merge-requests/{digest}", MergeRequest, is_compressed=True)

    def get_request_log_key(self, member: str) -> Key[RequestLog]:
        """The path is read as a prefix, so it must not be the start of another member's."""
        return Key(f"{self.data_prefix}member-requests/{member}/log", RequestLog, is_compressed=True)

    def get_upload_key(self, upload_id: str) -> Key[records.Upload]:
        return Key(self.upload_prefix + upload_id, records.Upload)

    def get_descriptor_key(self, upload_id: str) -> Key[UpdateDescriptor]:
        return Key(f"{self.data_prefix}descriptors/{upload_id}", UpdateDescriptor, is_compressed=True)

    def get_receipt_key(self, member: str, digest: str) -> Key[records.UploadReference]:
        """The last accepted upload of an update or a training. It is per member, so it reveals no other's."""
        return Key(f"{self.data_prefix}receipts/{member}/{digest}", records.UploadReference)

    def get_participation_prefix(self, round_number: int) -> str:
        return f"{self.participation_prefix}{round_number}/"

    def get_participation_key(self, round_number: int, member: str) -> Key[records.Participation]:
        return Key(self.get_participation_prefix(round_number) + member, records.Participation)

    def get_outcome_key(self, round_number: int) -> Key[records.RoundOutcome]:
        return Key(f"{self.outcome_prefix}{round_number}", records.RoundOutcome)

    def get_round_change_key(self, round_number: int) -> Key[ChangeLimits]:
        return Key(f"{self.data_prefix}round-changes/{round_number}", ChangeLimits)

    def get_version_key(self, number: int) -> Key[records.Version]:
        return Key(f"{self.version_prefix}{number}", records.Version, is_immutable=True)

    def get_evaluation_prefix(self, version: int) -> str:
        return f"{self.evaluation_prefix}{version}/"

    def get_evaluation_key(self, version: int, member_id: str) -> Key[records.StoredEvaluation]:
        return Key(self.get_evaluation_prefix(version) + member_id, records.StoredEvaluation)

    def get_review_key(self, origin: int) -> Key[Review]:
        return Key(f"{self.review_prefix}{origin}", Review)

    def get_public_evaluation_key(self, version: int) -> Key[records.PublicEvaluation]:
        return Key(f"{self.public_evaluation_prefix}{version}", records.PublicEvaluation)

    def get_replay_key(self, version: int) -> Key[ReplayStatus]:
        return Key(f"{self.replay_prefix}{version}", ReplayStatus)

    def get_attempts_key(self, activity_id: str) -> Key[records.MergeAttempts]:
        """``activity_id`` is a seal id or a replay id."""
        return Key(f"{self.data_prefix}merge-attempts/{activity_id}", records.MergeAttempts)
