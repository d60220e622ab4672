# A voter that lost its vote

## Problem

A disk copy can precede a vote, so the voter could vote twice in one term
([K31](../bugs/k31-forgotten-vote.md), which lists three options).

## Decision

Before a member resumes, its node appends a state record with a vote for itself.

| Path | Term | Why no later term matters |
| --- | --- | --- |
| The others have a quorum | The barrier's | A lost vote was requested before the barrier existed, so its candidate lacks the barrier. The barrier's quorum had not yet reached that term, and now refuses the candidate. |
| No quorum | The highest in any report | This path has every report anyway, and a candidate stores its term before it asks for votes. |

The earlier analysis rejected the first row with a counterexample in which C, holding the barrier, votes for B, which
lacks it. Raft forbids that vote. It rejected the second row because it would need every report, which is true only
on the first path.

The record is appended in place, and only if the log lacks such a vote. Rewriting the file, as `force-quorum` did,
would cost 64 MB at each restart.
