"""The route table. The server, the SDK and the OpenAPI document are all built from it.

A client may repeat a request on any node after a 503 or a lost response, with the same request id.
"""

from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.statements import SignedStatement
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.protocol import (
    access_messages,
    archive_messages,
    catalog_messages,
    deletion_messages,
    messages,
    monitoring_messages,
    node_messages,
    operator_messages,
    request_ids,
    retention_messages,
    training_messages,
)
from fedmerge.protocol.roles import ROLES_BY_ACCESS, Access, Role


@dataclass(frozen=True)
class Route:
    """``request`` and ``response`` are a JSON schema, ``bytes`` or ``str`` for a raw body, or None.

    A route with ``subjects`` takes a request id. They name what it changes, as templates over the path's
    parameters, the request's ``body``, its id's ``nonce`` and the version's ``origin``. A subject includes
    the paths below it, and a segment can list names with commas. A request is refused if one with a common
    subject overtakes it, unless both have the same route and it ``is_commutative``. With ``is_renewable``,
    the SDK continues with a new id after that refusal, and after an id has expired.

    ``approval_action`` marks a route for which a cluster can require a second admin. It is a template like a
    subject, and must name everything on which the two admins have to agree. With ``approval_field``, it
    applies only to a body that sets this field.
    """

    name: str
    method: str
    path: str
    access: Access
    summary: str
    request: type[Schema] | type[bytes] | None = None
    response: type[Schema] | type[bytes] | type[str] | type[dict[str, Any]] | None = None
    query: type[Schema] = messages.NoQuery
    subjects: tuple[str, ...] = ()
    is_commutative: bool = False
    is_renewable: bool = False
    approval_action: str | None = None
    approval_field: str | None = None

    @property
    def roles(self) -> tuple[Role, ...]:
        return ROLES_BY_ACCESS[self.access]

    @property
    def requires_request_id(self) -> bool:
        """Whether every request needs one. A member's needs one only if it would undo an earlier effect."""
        is_harmless = self.is_renewable or all("{nonce}" in subject for subject in self.subjects)
        return self.access == "admin" and not is_harmless

    def format_path(self, **parameters: str | int) -> str:
        return self.path.format_map({name: quote(str(value), safe="") for name, value in parameters.items()})


INTEGER_PARAMETERS = ("index", "part", "round", "version")
PARAMETER_PATTERNS = {
    **dict.fromkeys(
        ("federation", "member", "node", "operator", "upload_id", "webhook"),
        "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}",
    ),
    "digest": "[0-9a-f]{64}",
    **dict.fromkeys(INTEGER_PARAMETERS, "[0-9]{1,10}"),
}

_FEDERATION = "/v1/federations/{federation}"
_UPLOAD = _FEDERATION + "/uploads/{upload_id}"
_VERSION = _FEDERATION + "/versions/{version}"
_MEMBER = _FEDERATION + "/members/{member}"
_ROUND = _FEDERATION + "/rounds/{round}"
_CLASSES = _FEDERATION + "/catalog{body.subject_suffix}"

# fmt: off
_ROUTES = (
    Route("get_health", "GET", "/v1/health", "public",
          "Answer while the process runs.", response=messages.Health),
    Route("get_readiness", "GET", "/v1/ready", "public",
          "Answer 200 if the node can serve requests, and 503 otherwise.", response=messages.Health),
    Route("get_openapi", "GET", "/v1/openapi.json", "public",
          "Get this document.", response=dict),

    Route("get_federation", "GET", _FEDERATION, "reader",
          "Get the settings and the members.", response=messages.FederationInfo),
    Route("get_spec", "GET", _FEDERATION + "/spec", "reader",
          "Get the model spec as canonical JSON. Its SHA-256 is the spec_digest.",
          response=ModelSpec, query=messages.SpecQuery),
    Route("get_catalog", "GET", _FEDERATION + "/catalog", "reader",
          "Get the class names, in the order of the classifier's rows.", response=catalog_messages.Catalog),
    Route("get_training_config", "GET", _FEDERATION + "/training-config", "reader",
          "Get a revision of the training configuration.",
          response=TrainingConfig, query=training_messages.TrainingConfigQuery),
    Route("download_attachment", "GET", _FEDERATION + "/attachments/{digest}", "reader",
          "Download an attachment of the training configuration. Supports Range.", response=bytes),
    Route("get_status", "GET", _FEDERATION + "/status", "reader",
          "Get the current round.", response=messages.RoundStatus, query=messages.StatusQuery),

    Route("get_member_request_id", "GET", _FEDERATION + "/request-id", "member_or_operator",
          "Get the id for the caller's next writing request.", response=request_ids.NewRequestId),
    Route("start_upload", "POST", _FEDERATION + "/uploads", "member",
          "Start or resume an upload. For an accepted update, return its receipt.",
          request=UpdateDescriptor, response=messages.UploadStatus,
          subjects=(_FEDERATION + "/uploads",), is_renewable=True),
    Route("put_chunk", "PUT", _UPLOAD + "/chunks/{index}", "member",
          "Store one chunk: its blocks, concatenated.", request=bytes),
    Route("put_chunk_part", "PUT", _UPLOAD + "/chunks/{index}/parts/{part}", "member",
          "Send part_size bytes of a chunk. A node stores the chunk once it has received all of its parts.",
          request=bytes),
    Route("commit_upload", "POST", _UPLOAD + "/commit", "member",
          "Count an upload in its round. After 409 chunks_missing, call start_upload again.",
          response=messages.Receipt),
    Route("upload_file", "POST", _FEDERATION + "/updates", "member",
          "Upload and commit a whole update file in one request.",
          request=bytes, response=messages.Receipt, query=messages.UploadFileQuery,
          subjects=(_FEDERATION + "/uploads",), is_renewable=True),
    Route("get_upload", "GET", _UPLOAD, "member_or_operator",
          "Get an upload. With wait, hold the request until it is published or rejected.",
          response=messages.UploadStatus, query=messages.WaitQuery),
    Route("get_signed_receipt", "GET", _UPLOAD + "/signature", "member_or_operator",
          "Get the signed receipt of an upload that was accepted.", response=SignedStatement),
    Route("download_update", "GET", _UPLOAD + "/file", "member_or_auditor",
          "Download an accepted upload as an update file. Supports Range.", response=bytes),

    Route("get_latest_version", "GET", _FEDERATION + "/versions/latest", "reader",
          "Get the latest version with a linearizable read.",
          response=messages.LatestVersion, query=messages.LatestVersionQuery),
    Route("get_approved_version", "GET", _FEDERATION + "/versions/approved", "reader",
          "Get the latest version with the status approved.", response=messages.LatestVersion),
    Route("get_best_version", "GET", _FEDERATION + "/versions/best", "reader",
          "Get the approved version that the reports rank highest.", response=messages.BestVersion),
    Route("list_versions", "GET", _FEDERATION + "/versions", "reader",
          "List the versions with their status.", response=operator_messages.VersionList),
    Route("get_version", "GET", _VERSION, "reader",
          "Get one version.", response=messages.VersionInfo),
    Route("get_manifest", "GET", _VERSION + "/manifest", "reader",
          "Get a manifest as canonical JSON. Its SHA-256 is the next manifest's parent_digest.",
          response=Manifest),
    Route("get_signed_manifest", "GET", _VERSION + "/signature", "reader",
          "Get a manifest inside a signed statement.", response=SignedStatement),
    Route("get_signed_chain", "GET", _VERSION + "/chain", "reader",
          "Get the signed manifests of a version and its ancestors, the newest first, in pages.",
          response=messages.ChainPage, query=messages.ChainQuery),
    Route("download_reference_inputs", "GET", _FEDERATION + "/reference-inputs/{digest}",
          "member_or_operator", "Download a file of reference inputs. Supports Range.", response=bytes),
    Route("download_model", "GET", _VERSION + "/model", "reader",
          "Download a model as a safetensors file. Supports Range.", response=bytes),
    Route("download_mean_step", "GET", _VERSION + "/mean-step", "member_or_operator",
          "Download a version's mean step as a safetensors file. Supports Range.", response=bytes),
    Route("download_model_change", "GET", _VERSION + "/model-change", "reader",
          "Download a version's 8-bit change from its base. Supports Range.", response=bytes),
    Route("download_refitted_classifier", "GET", _VERSION + "/refitted-classifier", "reader",
          "Download the classifier that a version's merge fitted to its base model. Supports Range.",
          response=bytes),
    Route("report_evaluation", "PUT", _VERSION + "/evaluation", "member",
          "Report or replace the member's scores for a version. Enough reports decide its status.",
          request=messages.Evaluation,
          subjects=(_VERSION + "/evaluation",)),
    Route("list_evaluations", "GET", _FEDERATION + "/evaluations", "member_or_operator",
          "Get the aggregated scores of each version.", response=messages.EvaluationList),

    Route("get_operator_request_id", "GET", "/v1/request-id", "auditor",
          "Get the id for the operator's next writing request.", response=request_ids.NewRequestId),
    Route("get_cluster_status", "GET", "/v1/cluster", "viewer",
          "Get the coordinator and the nodes.", response=operator_messages.ClusterStatus),
    Route("get_overview", "GET", "/v1/overview", "viewer",
          "Get the alerts, the nodes, the replica health, and each federation's round, versions and scores.",
          response=monitoring_messages.MonitoringReport),
    Route("get_metrics", "GET", "/v1/metrics", "metrics",
          "Get this node's metrics in the Prometheus text format.", response=str),
    Route("get_metrics_token", "GET", "/v1/metrics-token", "admin",
          "Get the token for /v1/metrics.", response=access_messages.MetricsToken),
    Route("list_operators", "GET", "/v1/operators", "viewer",
          "List the operators, and the actions that wait for a second admin.",
          response=access_messages.OperatorList),
    Route("add_operator", "POST", "/v1/operators", "admin",
          "Add a named operator, or replace its token.",
          request=access_messages.NewOperator, response=access_messages.OperatorList,
          subjects=("/v1/operators/{body.name}",),
          approval_action="{body.summary}"),
    Route("remove_operator", "DELETE", "/v1/operators/{operator}", "admin",
          "Revoke an operator's token.", response=access_messages.OperatorList,
          subjects=("/v1/operators/{operator}",)),
    Route("confirm_operators", "POST", "/v1/operator-confirmation", "admin",
          "Accept the operators' tokens again, after a recovery has suspended them.",
          response=access_messages.OperatorList, subjects=("/v1/operators",)),
    Route("change_access_policy", "PUT", "/v1/access-policy", "admin",
          "Set whether deletions need a second admin.",
          request=access_messages.AccessPolicy, response=access_messages.OperatorList,
          subjects=("/v1/access-policy",), approval_action="make the second admin optional"),
    Route("list_webhooks", "GET", "/v1/webhooks", "viewer",
          "List the webhooks and the state of their deliveries.", response=monitoring_messages.WebhookList),
    Route("add_webhook", "PUT", "/v1/webhooks/{webhook}", "admin",
          "Add a webhook, and send it a webhook_added event.", request=monitoring_messages.Webhook,
          subjects=("/v1/webhooks/{webhook}",)),
    Route("remove_webhook", "DELETE", "/v1/webhooks/{webhook}", "admin",
          "Remove a webhook if it exists.",
          subjects=("/v1/webhooks/{webhook}",)),
    Route("get_archive", "GET", "/v1/archive", "viewer",
          "Get the archive's URL and lag.", response=archive_messages.ArchiveStatus),
    Route("configure_archive", "PUT", "/v1/archive", "admin",
          "Start or resume archiving.",
          request=archive_messages.ArchiveConfiguration, subjects=("/v1/archive",),
          approval_field="abandons_data", approval_action="replace the metadata of the archive {body.url}"),
    Route("disable_archive", "POST", "/v1/archive/disabling", "admin",
          "Stop archiving. The archive's files stay.", request=archive_messages.ArchiveDisabling,
          subjects=("/v1/archive",),
          approval_action="disable the archive with abandons_data={body.abandons_data}"),
    Route("verify_archive", "POST", "/v1/archive/verification", "admin",
          "Read and check one page of the archive's files, and have the damaged ones written again.",
          request=archive_messages.ArchiveVerificationRequest, response=archive_messages.ArchiveVerification,
          subjects=("/v1/archive-verifications/{nonce}",)),
    Route("list_nodes", "GET", "/v1/nodes", "viewer",
          "List the nodes with their etcd members and replica counts.", response=node_messages.NodeList,
          query=node_messages.NodeListQuery),
    Route("add_node", "PUT", "/v1/nodes/{node}", "admin",
          "Register a node that has not started yet.", request=node_messages.NewNode,
          subjects=("/v1/nodes/{node}",)),
    Route("change_node_state", "PUT", "/v1/nodes/{node}/state", "admin",
          "Drain, reactivate or remove a node, or declare it lost.", request=node_messages.ChangeNodeState,
          subjects=("/v1/nodes/{node}",)),
    Route("change_topology", "PATCH", "/v1/cluster/topology", "admin",
          "Change the nodes' zones, or the number of replicas before a receipt.",
          request=node_messages.Topology, response=node_messages.Topology,
          subjects=("/v1/cluster/topology",)),
    Route("forget_absent_volumes", "DELETE", "/v1/nodes/{node}/absent-volumes", "admin",
          "Confirm that the node's earlier disks are erased, so that no deletion waits for them.",
          subjects=("/v1/nodes/{node}/absent-volumes",)),
    Route("repair_from_file", "POST", "/v1/cluster/repairs", "admin",
          "Restore the lost chunks of each model, side output or update that has this file's digest.",
          request=bytes, response=node_messages.FileRepair, subjects=("/v1/cluster/repairs/{nonce}",)),
    Route("add_node_serials", "POST", "/v1/nodes/{node}/serials", "admin",
          "Register certificate serials, and get all that the node's retirement revokes.",
          request=node_messages.CertificateSerials, response=node_messages.CertificateSerials,
          subjects=("/v1/nodes/{node}/serials",)),
    Route("list_audit_entries", "GET", "/v1/audit", "auditor",
          "Get the audit log, oldest entry first.", response=operator_messages.AuditLog),
    Route("stage_model", "POST", "/v1/models", "admin",
          "Store a safetensors file for use as an initial model.",
          request=bytes, response=operator_messages.StagedModel,
          subjects=("/v1/models/{nonce}",)),
    Route("list_federations", "GET", "/v1/federations", "viewer",
          "List the federations.", response=operator_messages.FederationList),
    Route("create_federation", "POST", "/v1/federations", "admin",
          "Create a federation and open round 1.",
          request=operator_messages.CreateFederation, response=messages.FederationInfo,
          subjects=("/v1/federations/{body.name}",), approval_field="retention",
          approval_action="create federation {body.name} with the retention {body.retention}"),
    Route("change_federation", "PATCH", _FEDERATION, "admin",
          "Change the limits of later rounds, the training configuration, the reference inputs or retention.",
          request=operator_messages.ChangeFederation, response=messages.FederationInfo,
          subjects=(_FEDERATION + "/limits{body.subject_suffix}",), approval_field="retention",
          approval_action="change the retention of {federation} to {body.retention}"),
    Route("delete_federation", "DELETE", _FEDERATION, "admin",
          "Delete a federation and all its data. A repeated request answers 404 federation_not_found.",
          response=deletion_messages.DeletionStatus, query=deletion_messages.DeleteFederationQuery,
          subjects=(_FEDERATION,), approval_action="delete federation {federation}"),
    Route("list_deletions", "GET", "/v1/deletions", "viewer",
          "List the deletions of federations and the erasures of members, with their progress.",
          response=deletion_messages.DeletionList),
    Route("add_classes", "POST", _FEDERATION + "/catalog", "admin",
          "Add the classes that the catalog lacks or has retired, from the next merge on.",
          request=catalog_messages.ClassList, response=catalog_messages.CatalogChange,
          subjects=(_CLASSES,), is_commutative=True),
    Route("retire_classes", "POST", _FEDERATION + "/catalog/retired", "admin",
          "Retire classes: from the next merge on, no version predicts them. No row moves.",
          request=catalog_messages.ClassList, response=catalog_messages.CatalogChange,
          subjects=(_CLASSES,), is_commutative=True),
    Route("name_classes", "PUT", _FEDERATION + "/catalog", "admin",
          "Name each row of a classifier that has no class names.",
          request=catalog_messages.ClassList, response=catalog_messages.CatalogChange,
          subjects=(_CLASSES,), is_commutative=True),
    Route("add_member", "POST", _FEDERATION + "/members", "admin",
          "Add a member from the next round on.",
          request=operator_messages.NewMember, response=messages.FederationInfo,
          subjects=(_FEDERATION + "/members/{body.name}",)),
    Route("remove_member", "DELETE", _FEDERATION + "/members/{member}", "admin",
          "Revoke a member's token, and stop awaiting the member. Its accepted upload stays.",
          response=messages.FederationInfo,
          subjects=(_MEMBER,)),
    Route("erase_member", "POST", _FEDERATION + "/members/{member}/erase", "admin",
          "Erase a removed member's updates, and list the versions that no longer replay.",
          request=deletion_messages.EraseMember, response=deletion_messages.Erasure,
          subjects=(_MEMBER,), approval_action="erase member {member} of {federation}"),
    Route("confirm_members", "POST", _FEDERATION + "/member-confirmation", "admin",
          "Accept the members' tokens again, after a recovery has suspended them.",
          request=operator_messages.ConfirmMembers, response=messages.FederationInfo,
          subjects=(_FEDERATION + "/members",)),
    Route("replace_token", "PUT", _FEDERATION + "/members/{member}/token", "admin",
          "Revoke a member's token and register another.", request=operator_messages.ReplaceToken,
          subjects=(_MEMBER,)),
    Route("add_read_only_token", "POST", _MEMBER + "/read-only-tokens", "admin",
          "Register a token that only downloads published models, for the member's stores.",
          request=operator_messages.ReplaceToken, subjects=(_MEMBER,)),
    Route("remove_read_only_tokens", "DELETE", _MEMBER + "/read-only-tokens", "admin",
          "Revoke all of a member's read-only tokens.", subjects=(_MEMBER,)),
    Route("change_round", "PATCH", _FEDERATION + "/rounds/{round}", "admin",
          "Change the quorum or the deadline of the open round.",
          request=operator_messages.ChangeLimits, response=messages.RoundStatus,
          subjects=(_ROUND + "/limits{body.subject_suffix}",)),
    Route("cancel_round", "POST", _FEDERATION + "/rounds/{round}/cancel", "admin",
          "Cancel the unpublished round, reject its uploads and schedule the next round.",
          request=operator_messages.CancelRound, response=messages.RoundStatus,
          subjects=(_ROUND,)),
    Route("reject_input", "POST", _FEDERATION + "/rounds/{round}/reject", "admin",
          "Reject one accepted upload of the unpublished round. This voids the round's seal.",
          request=operator_messages.RejectInput, response=messages.RoundStatus,
          subjects=(_ROUND + "/inputs/{body.member}",)),
    Route("roll_back", "POST", _FEDERATION + "/rollback", "admin",
          "Cancel the unpublished round and publish an earlier version's bytes as the next version.",
          request=operator_messages.Rollback, response=messages.VersionInfo,
          subjects=(_FEDERATION + "/rounds/{body.round}", _FEDERATION + "/versions")),
    Route("change_version_status", "PUT", _VERSION + "/status", "admin",
          "Approve or withdraw a version. Only a rollback withdraws the latest one.",
          request=operator_messages.ChangeVersionStatus, response=messages.VersionInfo,
          subjects=(_FEDERATION + "/versions/{origin}",)),
    Route("get_retention", "GET", _FEDERATION + "/retention", "viewer",
          "Get the retention policy.", response=retention_messages.RetentionPolicy),
    Route("prune_inputs", "POST", _FEDERATION + "/prune", "admin",
          "Delete the inputs of published versions. Models, manifests and receipts stay.",
          request=operator_messages.Prune, response=operator_messages.PruneResult,
          subjects=(_FEDERATION + "/prune",), is_commutative=True,
          approval_action="prune the inputs of {federation} through version {body.through_version}"),
    Route("list_inputs", "GET", _VERSION + "/inputs", "auditor",
          "Get the merge request of a version; 409 inputs_pruned after a prune.",
          response=operator_messages.VersionInputs),
    Route("start_replay", "POST", _VERSION + "/replay", "auditor",
          "Recompute a version on the cluster, unless a replay of it is running.",
          response=operator_messages.ReplayStatus,
          subjects=(_FEDERATION + "/replays/{version}",), is_renewable=True),
    Route("get_replay", "GET", _VERSION + "/replay", "viewer",
          "Get the last replay of a version. With wait, hold the request until it ends.",
          response=operator_messages.ReplayStatus, query=messages.WaitQuery),
)
# fmt: on

ROUTES = {route.name: route for route in _ROUTES}
