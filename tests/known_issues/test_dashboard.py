"""The dashboard states what the commands state."""

import pytest

from fedmerge.client.operator_access import AccessClient
from tests.api.federation import Federation
from tests.known_issues.support import check_promise
from tests.support.browser import open_browser
from tests.support.operators import add_operator
from tests.support.waiting import wait_until

MEMBER_NAMES = [f"wholesale-market-and-department-store-group-{index:03}" for index in range(60)]


@pytest.fixture
def browser(shared_cluster):
    with open_browser(shared_cluster) as opened:
        yield opened


def read_version_row(browser, number):
    return browser.list_texts("#versions tbody tr")[-number]


def test_version_that_retention_removed_is_marked(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for seed in range(7):
        federation.publish_round(10 * seed)
    federation.operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: any(item.is_removed for item in federation.operator.list_versions()), "the removal")
    browser.open_federation(federation.operator)
    row = read_version_row(browser, 1)
    assert row.startswith("v1")
    check_promise("removed" in row.lower(), f"The row of a removed version is {row!r}.")


def test_operator_that_was_removed_is_told_why_the_session_ended(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    operator = Federation(cluster, tmp_path).operator
    with open_browser(cluster) as browser:
        browser.sign_in(add_operator(operator, "ana", "viewer", tmp_path).credentials.token)
        AccessClient(operator).remove_operator("ana")
        browser.wait_for_text("#sign-in", "Sign in")
        check_promise(any(browser.list_texts("#error")), "The sign-in form gives no reason.")


def test_long_member_names_stay_inside_their_cells(shared_cluster, browser, tmp_path):
    browser.open_federation(Federation(shared_cluster, tmp_path, MEMBER_NAMES).operator)
    browser.wait_for_text("#members", MEMBER_NAMES[-1])
    count = browser.driver.execute_script(
        "return [...document.querySelectorAll('#members li')]"
        ".filter((cell) => cell.scrollHeight > cell.clientHeight + 2).length"
    )
    check_promise(count == 0, f"{count} of {len(MEMBER_NAMES)} names overflow their cells.")


def test_rejected_member_whose_correction_was_merged_is_shown_as_merged(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path, quorum=3)
    federation.upload("a", seed=50)
    federation.operator.reject_input("a", round_number=1)
    assert len(federation.publish_round().manifest.inputs) == 3
    browser.open_federation(federation.operator)
    browser.wait_for_text("#round", "Round 2")
    text = " ".join(browser.list_texts("#rejections td"))
    check_promise(not text or "accepted" in text or "merged" in text, f"The page says only {text!r}.")


def test_withdrawal_has_one_figure_for_its_decrease(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for seed, score in ((0, 0.71), (10, 0.32)):
        version = federation.publish_round(seed)
        for member in federation.members.values():
            member.report_evaluation(version, score, score)
    browser.open_federation(federation.operator)
    browser.wait_for_text("#versions", "withdrawn")
    browser.wait_for_text("#alerts", f"version_withdrawn{federation.name}")
    text = " ".join(browser.list_texts("#alerts, #versions"))
    figures = [figure for figure in ("39 points", "55% less") if figure in text]
    check_promise(len(figures) < 2, f"The page has the {figures=} for one decrease.")
