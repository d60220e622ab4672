"""The calls whose responses name versions. Each is checked against the versions that the client has seen."""

import operator
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from fedmerge.client.session import ClientSession, create_poll_query
from fedmerge.client.transport import (
    Document,
    wait_for_result,
)
from fedmerge.client.versions import Version, VersionHistory
from fedmerge.errors import (
    IntegrityError,
    NotFoundError,
)
from fedmerge.protocol import messages
from fedmerge.protocol.operator_messages import VersionList, VersionOverview


class VersionQueries(ClientSession):
    """No result goes back to an older version, and a forked manifest chain raises ``IntegrityError``."""

    def get_status(self) -> messages.RoundStatus:
        return self._fetch_monotonic(
            lambda: self._fetch("get_status", messages.RoundStatus), lambda status: status.latest_version
        )

    def wait_for_open_round(self, timeout: float | None = None) -> messages.RoundStatus:
        """Block until the current round accepts uploads, for at most ``timeout`` seconds."""

        def poll_status(deadline: float) -> messages.RoundStatus | None:
            status = self._fetch_monotonic(
                lambda: self._poll("get_status", messages.RoundStatus, deadline),
                lambda status: status.latest_version,
            )
            return status if status.state in ("open", "delayed") else None

        return wait_for_result(poll_status, timeout, "a round to open")

    def get_latest_version(self) -> Version | None:
        """Return the latest version, or None until one exists. It is never older than an earlier result."""
        return self._poll_latest_version(-1, time.monotonic())

    def get_approved_version(self) -> Version | None:
        """Return the latest approved version, or None. A withdrawal can lower its number."""
        info = self._fetch("get_approved_version", messages.LatestVersion).version
        self.get_latest_version()  # Distinguishes a withdrawal from a regressed or forked history.
        return None if info is None else self._accept_version(info, info.number)

    def get_best_version(self) -> Version | None:
        """Return the approved version that the members' reports rank highest, or None. Deploy this one."""
        best = self._fetch("get_best_version", messages.BestVersion)
        self.get_latest_version()  # Distinguishes a withdrawal from a regressed or forked history.
        if best.version is None:
            return None
        return replace(self._accept_version(best.version, best.version.number), is_refitted=best.is_refitted)

    def list_versions(self) -> tuple[VersionOverview, ...]:
        """Return a summary and the status of every version, the oldest first."""
        return self._fetch_monotonic(
            lambda: self._fetch("list_versions", VersionList),
            lambda response: max((item.version for item in response.versions), default=None),
        ).versions

    def wait_for_newer_version(self, version: Version | int | None, timeout: float | None = None) -> Version:
        """Block until the latest version is above ``version`` (exists, for None), and return it."""
        number = -1 if version is None else operator.index(version)

        def poll_version(deadline: float) -> Version | None:
            latest = self._poll_latest_version(number, deadline)
            return latest if latest is not None and latest.number > number else None

        return wait_for_result(poll_version, timeout, f"version {max(number + 1, 1)}")

    def get_version(self, version: Version | int | None = None) -> Version:
        """Return one version, by default the latest. Raises ``NotFoundError`` if it does not exist."""
        if version is not None:
            return self._fetch_version(version)[1]
        latest = self.get_latest_version()
        if latest is None:
            raise NotFoundError("no_version", f"Federation {self.federation!r} has not published a version.")
        return latest

    def get_refitted_version(self, version: Version | int) -> Version:
        """Return ``version`` with ``is_refitted``, and the status of its model with the refitted classifier.

        Raises ``no_refitted_classifier`` if it has none, or not the one that a refitted ``version`` names.
        """
        return self._fetch_refitted_version(version)[1]

    def _fetch_refitted_version(self, version: Version | int) -> tuple[messages.VersionInfo, Version]:
        info, fetched = self._fetch_version(version)
        expected = version.refitted_by if isinstance(version, Version) and version.is_refitted else None
        if info.refitted_by is None or expected not in (None, info.refitted_by):
            source = "" if expected is None else f" of version {expected}"
            raise NotFoundError(
                "no_refitted_classifier",
                f"Version {info.number} has no refitted classifier{source}. It gets one from the next merge "
                "that starts from its model, has class statistics and is not withdrawn.",
            )
        status = "unreviewed" if info.status == "approved" and not info.is_refit_approved else info.status
        return info, replace(fetched, status=status, is_refitted=True)

    def _fetch_monotonic(
        self, fetch_response: Callable[[], Document], get_latest_number: Callable[[Document], int | None]
    ) -> Document:
        """Return a response of a cluster that has every version seen earlier, and record its latest one."""
        while True:
            state = self._state
            highest_number = state.history.get_highest_version()
            response = fetch_response()
            number = get_latest_number(response)
            if number == highest_number or self._refresh_state().federation_id == state.federation_id:
                break
        if number is None and highest_number is not None and self._is_declared_lost(highest_number):
            state.history.report_loss(highest_number)
            return response
        state.history.check_not_older(number, highest_number)
        # The caller checks and records the manifest of a LatestVersion.
        if number is not None and not isinstance(response, messages.LatestVersion):
            digest = response.latest_manifest_digest if isinstance(response, messages.RoundStatus) else None
            self._check_not_forked(state.history, digest)
            if number != highest_number:
                state.history.record_number(number)
        return response

    def _is_declared_lost(self, number: int) -> bool:
        """A cluster without a version has no manifest that could declare the loss of version ``number``."""
        try:
            self._fetch("get_version", messages.VersionInfo, version=number)
        except NotFoundError as error:
            return error.code == "version_lost"
        return False

    def _check_not_forked(self, history: VersionHistory, latest_digest: str | None) -> None:
        """Compare the newest manifest of ``history`` with the cluster's. Only a fork writes to the disk.

        ``latest_digest`` is that of the cluster's latest manifest; if known, it can save the request.
        """
        if (newest := history.get_newest_entry()) is None or newest[1] == latest_digest:
            return
        with suppress(NotFoundError):  # A restore lost the version.
            info = self._fetch("get_version", messages.VersionInfo, version=newest[0])
            if info.manifest.digest != newest[1]:
                self._accept_version(info, newest[0])

    def _fetch_version(self, version: Version | int) -> tuple[messages.VersionInfo, Version]:
        number = operator.index(version)
        info = self._fetch("get_version", messages.VersionInfo, version=number)
        return info, self._accept_version(info, number)

    def _poll_latest_version(self, newer_than: int, deadline: float) -> Version | None:
        query = partial(create_poll_query, deadline, newer_than=newer_than)
        info = self._fetch_monotonic(
            lambda: self.transport.fetch_document(
                "get_latest_version", messages.LatestVersion, query=query, federation=self.federation
            ),
            lambda response: None if response.version is None else response.version.number,
        ).version
        return None if info is None else self._accept_version(info, info.number)

    def _list_chain(self, newest: Version, lowest_number: int) -> list[Version]:
        """Return ``newest`` and its ancestors down to ``lowest_number``, across any skipped numbers."""
        if not newest.manifest.parent_digest or newest.manifest.parent_version < lowest_number:
            return [newest]
        chain = [newest, *self._evidence.fetch_chain(newest.manifest.parent_version, lowest_number)]
        self._state.history.record_chain([version.manifest for version in chain])
        return chain

    def _accept_version(self, info: messages.VersionInfo, number: int) -> Version:
        manifest = info.manifest
        actual = (manifest.federation, manifest.version, info.number, manifest.model_digest)
        if actual != (self.federation, number, number, info.model_digest):
            raise IntegrityError("unexpected_response", f"The manifest does not describe version {number}.")
        state = self._state
        if not state.history.has_manifest(manifest):
            state = self._refresh_state()
        state.evidence.keep_manifest(manifest)  # First, so that a forked manifest is kept too.
        if not state.history.has_manifest(manifest):
            if number < (state.history.get_highest_version() or 0):
                self.get_latest_version()  # Its chain removes the versions that a restore lost.
            state.history.record_manifest(manifest)
        return Version(
            number,
            manifest.model_digest,
            manifest,
            info.status,
            info.refitted_by,
            state_directory=self._state.directory,
        )
