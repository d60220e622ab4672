"""The part of a federation's record that describes its members: their names, access and erasures."""

from typing import Self

from fedmerge.formats.schema import StoredRecord


class NameReuse(StoredRecord):
    """Separates a member from a removed one with the same name. ``generation`` never repeats."""

    generation: int
    first_round: int


class MemberRoster(StoredRecord):
    """``token_generation`` changes with the token table, so that nodes detect a stale copy of that table."""

    members: tuple[str, ...]
    token_generation: int = 0
    has_labeled_credentials: bool = False
    suspended_members: tuple[str, ...] = ()  # A recovery may have lost the revocation of their tokens.
    reused_names: dict[str, NameReuse] = {}  # noqa: RUF012 (pydantic copies the default)
    erasure_stop_rounds: dict[str, int] = {}  # noqa: RUF012 (pydantic copies the default)
    erasure_stop_generations: dict[str, int] = {}  # noqa: RUF012 (a restore renumbers rounds, but not holders)

    def get_member_id(self, member: str) -> str:
        """Return an identifier that no earlier or later member with the name ``member`` shares."""
        reuse = self.reused_names.get(member)
        return member if reuse is None else f"{member}@{reuse.generation}"

    def get_holder(self, member: str) -> NameReuse:
        """Return the present or last holder of the name ``member``."""
        return self.reused_names.get(member) or NameReuse(generation=0, first_round=0)

    def is_own_round(self, member: str, round_number: int) -> bool:
        """Whether the records of a round under the name ``member`` belong to the name's present holder."""
        return member not in self.reused_names or round_number >= self.reused_names[member].first_round

    def is_visible_to(self, viewer: str | None, member: str, round_number: int) -> bool:
        """Whether ``viewer``, or the operator if it is None, may read private records of ``member``."""
        return viewer is None or (viewer == member and self.is_own_round(member, round_number))

    def is_erased(self, member: str, round_number: int) -> bool:
        return round_number < self.erasure_stop_rounds.get(member, 0)

    def mark_erased(self, member: str, stop_round: int) -> Self:
        return self.model_copy(
            update={"erasure_stop_rounds": self.erasure_stop_rounds | {member: stop_round}}
        )
