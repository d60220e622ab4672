# OpenSSL refused nodes with IPv4 addresses under `dashboard-ca.crt`

**Found by** a review of the storage and recovery code.

**Symptom.** `openssl verify` reported `permitted subtree violation`.

**Cause.** For a certificate without a DNS name, OpenSSL checks the common name, here the address, against the
constraints for DNS names.

**Fix.** The certificate of an IP address also has the reserved name `fedmerge.invalid`, which the constraints permit.
Permitting the address as a DNS name would put an invalid host name into the constraints.

**Cost.** An existing cluster needs `renew-certificates`.

**Test.** `test_openssl_accepts_each_node_under_the_dashboard_ca`.
