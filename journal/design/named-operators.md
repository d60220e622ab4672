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

The initial operator cannot be removed through the API. Such a removal would be a commit that a restore can lose, and after that restore someone
must confirm the others. Its file lies beside `ca.pem`, whose holder can do anything already.

**Recoveries.** The record keeps every revoked hash, so merging it with a late commit log is a union, and needs no order. The members' tokens return
with `--undo-revocations`, but removed operators do not: the likely reason for that option is a deletion by the admin who was then removed.

**The second admin.** A queue of stored requests with `operator approve ID` would have to run a handler for a request that is not there, and
`operator add` would have no client to write the file. Instead the second admin repeats the command. The check runs after the handler has prepared its
writes, so an invalid request, a dry run and a request without effect never become pending. Guarding only the deletions would protect nothing,
because one admin could add a second one, switch the rule off, or set `--keep-inputs 1`.

**Failed logins** stay in the node's log. In the audit log, anyone who reaches the port could fill etcd.
