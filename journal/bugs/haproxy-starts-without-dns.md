# HAProxy disabled all nodes for good if DNS failed at its start

**Found by.** An independent test.

**Symptom.** After a short DNS outage during HAProxy's start, members got `cluster_unreachable` from a healthy cluster until an operator reloaded the proxy.

**Cause.** With `init-addr libc,none` and no `resolvers` section, HAProxy resolves a name once, and disables the server if that fails.

**Fix.** Each server falls back to the address that its name had when `proxy-config` ran. A `resolvers` section would not read `/etc/hosts`.

**Cost.** Operators must generate the configuration again. A name that did not resolve then has no fallback.

**Test.** `tests/public_address/test_unresolved_names.py`.
