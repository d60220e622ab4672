# Named operators

**Problem.** One token that never expired could do everything, and the audit log named nobody. The options below were reasoned, not measured.

**Where roles are checked.** Each route names an access level, `protocol/roles.py` maps levels to roles, and `Call.authenticate_caller`
compares them. `tests/api/test_roles.py` holds an independent table, and sends every route with nine kinds of token on both backends. A route
that the table omits must admit only admins, so a new route cannot be opened by accident.

**Where operators are stored.**

| Option | Result |
| --- | --- |
| Token hashes in `node.toml` | Survives every restore, but a removal needs a restart of all nodes. Kept for the initial operator only. |
| Tokens signed by the CA, with role and expiry | No read per request, but a removal needs a revocation list in the store anyway, and `operator add` would need `ca.pem`. |
| **One record in the metadata store** | Chosen. Only tokens that are not a member's read it. A command's transaction guards on it, so no command commits after its operator's removal. |

**Removing the initial operator** adds its hash to the revoked ones, so recoveries treat it like any removal. A flag would also block rotated tokens,
and then nothing could confirm the operators after a recovery without logs. At first it could not be removed at all, which left one token that never ends.

**Recoveries.** The record keeps every revoked hash, so merging it with a late commit log is a union, and needs no order. The members' tokens return
with `--undo-revocations`, but removed operators do not: the likely reason for that option is a deletion by the admin who was then removed.

**The second admin.** A queue of stored requests with `operator approve ID` would have to run a handler for a request that is not there, and
`operator add` would have no client to write the file. Instead the second admin repeats the command. The check runs after the handler has prepared its
writes, so an invalid request, a dry run and a request without effect never become pending. Guarding only the deletions would protect nothing,
because one admin could add a second one, switch the rule off, or set `--keep-inputs 1`.

The first version had two bypasses. The initial operator could add an admin alone while no named one was active, so it removed them first. And the second
admin's `operator add` wrote the new file, which gave that admin two tokens.

| Option | Assessment |
| --- | --- |
| A removal needs two admins | With two admins, a leaked token could not be revoked. One admin could still wait for the other's expiry. |
| An admin and those that it added count as one | After a renewal, two admins count as one, and can approve nothing. |
| **No exemption in the API; both admins approve the new admin's token hash** | Chosen. With too few admins, `reset-second-admin` needs a node's key, which can write the store anyway. |

`round cancel`, `round reject` and `rollback` stay with one admin. They stop a bad update before its publication, which cannot wait for a colleague, and
they destroy nothing that cannot be replaced: the member gets the reason and sends its file again.

**Commands of several requests.** `federation change` sent up to four requests, so a refused quorum or a missing second admin left the earlier ones in effect.
`federation create` set its retention in a second request. Checking everything first would still race with other commands, so both are now one
transaction, and three routes went. Of the other commands, only `add-node`, `remove-node` and `declare-lost` send two writing requests. The second registers
certificate serials, and refuses no argument.

**Failed logins** stay in the node's log. In the audit log, anyone who reaches the port could fill etcd.
