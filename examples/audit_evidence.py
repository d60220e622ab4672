"""An auditor compares the members' evidence, with no cluster and no token.

    fedmerge evidence export --config north.toml --output north.json    # each member
    python audit_evidence.py ca.crt north.json south.json export-of-version-3/

ca.crt is in every member's evidence directory. Take it from a party other than the accuser.
"""

import argparse
import sys
from pathlib import Path

import fedmerge


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ca_path", type=Path)
    parser.add_argument("evidence_paths", nargs="+")
    arguments = parser.parse_args()

    report = fedmerge.verify_evidence(arguments.evidence_paths, [arguments.ca_path.read_text()])
    print(f"{report.federation}: versions {report.versions}, lost in a restore {report.lost_versions}")
    for receipt in report.receipts:
        print(f"{receipt.member}, round {receipt.round}: {receipt.outcome}")
    for violation in report.violations:
        print(f"VIOLATION {violation.code}: {violation.message}")
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    main()
