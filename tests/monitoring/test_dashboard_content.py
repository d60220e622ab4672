"""What the dashboard shows about a federation, and what it keeps while it refreshes."""

import pytest
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from fedmerge import create_mlp_spec
from tests.api.federation import Federation, create_tensors, create_update
from tests.support.browser import open_browser
from tests.support.catalogs import create_named_update
from tests.support.federations import start_federation
from tests.support.training import TrainedFederation
from tests.support.waiting import wait_until


@pytest.fixture
def browser(shared_cluster):
    with open_browser(shared_cluster) as opened:
        yield opened
        assert opened.list_errors() == []


def report_score(federation, version, score, members="abc"):
    for name in members:
        federation.members[name].report_evaluation(version, score, score)


def test_rejection_by_the_merge_stays_visible_in_the_next_round(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path, "abcde", quorum=3)
    browser.open_federation(federation.operator)
    federation.upload("abc")
    exploded = {name: 1000 * tensor for name, tensor in create_tensors(9).items()}
    federation.members["d"].upload(create_update(9, tensors=exploded))
    federation.operator.change_round(deadline_seconds=0.001, round_number=1)
    browser.wait_for_text("#round", "Round 2")
    member, round_number, code, reason = browser.list_texts("#rejections td")
    assert (member, round_number, code) == ("d", "1", "outlier_norm") and "far larger" in reason
    assert "1 rejection in round 1" in browser.list_texts("#member-legend span")


def test_rollback_is_marked_with_its_reason_and_leaves_the_headline(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for score in (0.5, 0.6, 0.7):
        report_score(federation, federation.publish_round(round(100 * score)), score)
    federation.operator.roll_back(2, "A backdoor.", round_number=4)
    browser.open_federation(federation.operator)
    browser.wait_for_text("#charts > p", "Reason: A backdoor.")
    assert browser.list_texts("#score-plot figcaption strong") == ["60.0%"]
    assert all("v2" in text for text in browser.list_texts("figcaption"))
    assert len(browser.list_texts("figure rect.withdrawn")) == 3
    assert ["A backdoor." in text for text in browser.list_texts("figure rect.rollback")] == [True] * 3
    assert browser.list_texts("#versions .badge") == ["approved", "withdrawn", "approved", "approved"]
    assert f"version_withdrawn{federation.name}" in "".join(browser.list_texts("#alerts"))

    browser.set_viewport(390)
    overflowing = browser.driver.execute_script(
        "return [...document.querySelectorAll('td')]"
        ".filter((cell) => cell.getBoundingClientRect().right > 390 || cell.scrollWidth > cell.clientWidth)"
        ".map((cell) => cell.textContent)"
    )
    assert overflowing == [] and len(browser.list_texts("#versions td")) > 30


def test_figure_shows_its_report_count_and_the_axis_separates_close_scores(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    versions = [federation.publish_round(seed) for seed in (0, 10)]
    browser.open_federation(federation.operator)
    for version in versions:
        report_score(federation, version, 1.0, "a")
    browser.wait_for_text("#score-plot figcaption", "100.0%v2, 1 of 3 members")
    assert browser.list_texts("#score-plot .tick") == ["80%", "100%"]

    for version, score in zip(versions, (0.9910, 0.9914), strict=True):
        report_score(federation, version, score, "a")
    browser.wait_for_text("#score-plot figcaption", "99.14%")
    assert browser.list_texts("#score-plot .tick") == ["99.1%", "99.11%", "99.12%", "99.13%", "99.14%"]


def test_selection_survives_a_new_federation_and_an_unknown_name_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    with open_browser(cluster) as browser:
        browser.sign_in(federation.operator.credentials.token)
        federation.operator.create_federation("0", federation.spec, "wxyz", 3, 3600, tmp_path / "first")
        wait_until(lambda: browser.driver.execute_script("return federation.options.length") == 2)
        assert browser.find_element("#federation").get_property("value") == federation.name
        assert browser.list_texts("#members li") == ["a", "b", "c"]

        browser.driver.execute_script("location.hash = 'shelfs'")
        browser.wait_for_text("#no-federation", "No federation is named shelfs.")
        assert browser.list_texts("#round") == []
        # The key "0" would select the other federation whenever its random name starts with that digit.
        Select(browser.find_element("#federation")).select_by_visible_text("0")
        browser.wait_for_text("#members", "wxyz")


def test_member_list_keeps_its_focus_and_offset_during_an_upload(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path, [f"a-chain-with-a-long-name-{i}" for i in range(90)])
    browser.open_federation(federation.operator)
    browser.find_element("#member-filter").send_keys(Keys.TAB)
    browser.driver.switch_to.active_element.send_keys(Keys.END)

    def is_focused_at_end():
        return browser.driver.execute_script(
            "const list = document.activeElement; return list.matches('#members ul') && list.scrollTop > 0"
            " && list.scrollTop + list.clientHeight >= list.scrollHeight - 1"
        )

    wait_until(is_focused_at_end)
    federation.upload(["a-chain-with-a-long-name-7"])
    browser.wait_for_text("#members .accepted", "name-7")
    assert is_focused_at_end()


def test_token_is_accepted_as_it_is_copied_from_the_file(shared_cluster, browser, tmp_path):
    token = Federation(shared_cluster, tmp_path).operator.credentials.token
    browser.submit_token("two wörds")
    browser.wait_for_text("#error", "not an operator's")
    for text in (f'"{token}"', f" '{token}' ", f'token = "{token}"'):
        browser.sign_in(text)
        browser.find_element("#sign-out").click()


def test_discounted_updates_and_the_catalog(shared_cluster, browser, tmp_path):
    trained = TrainedFederation(shared_cluster, tmp_path, member_count=6)
    trained.run_round(range(6))
    trained.upload(4, step_size=0.08)
    trained.run_round([0, 1, 2, 3])
    trained.operator.name_classes(["milk", "tea", "rice", "oats"])
    trained.operator.add_classes(["<b>salt</b>"])
    trained.operator.retire_classes(["tea"])
    browser.open_federation(trained.operator)
    browser.wait_for_text("#last-merge td", "member-04")
    (discount,) = trained.operator.get_status().discounts
    assert browser.list_texts("#last-merge td")[::2] == ["member-04", discount.message]
    assert browser.list_texts("#last-merge td")[1] == f"× {discount.weight_factor + 1e-12:.3g}"
    assert browser.list_texts("#catalog dt + dd") == ["5", "1", "1"]
    assert browser.list_texts("#catalog .names") == [
        "Not yet published: <b>salt</b>",
        "Retired: tea",
    ]

    trained.operator.roll_back(1, round_number=3)
    browser.wait_for_text("#last-merge .badge", "withdrawn")
    assert browser.list_texts("#last-merge td")[::2] == ["member-04", discount.message]


def test_rollback_over_two_versions_replaces_their_reasons(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for seed in (0, 10, 20):
        federation.publish_round(seed)
    report_score(federation, 2, 0.5)
    federation.operator.approve_version(3, "It passed the audit.")
    browser.open_federation(federation.operator)
    browser.wait_for_text("#versions", "It passed the audit.")
    federation.operator.roll_back(1, "A backdoor.", round_number=4)
    browser.wait_for_text("#alerts", f"{federation.name}Versions 2, 3 are withdrawn.")
    details = browser.list_texts("#versions td[data-label=Details]")
    assert [text.endswith("A backdoor.") and "audit" not in text for text in details] == [True] * 4
    assert details[-1].startswith("Restored as version 4.")


def test_withdrawal_keeps_its_reason_after_a_rollback(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for seed in (0, 10, 20):
        federation.publish_round(seed)
    federation.operator.withdraw_version(2, "Wrong labels.")
    federation.operator.roll_back(1, "A backdoor.", round_number=4)
    browser.open_federation(federation.operator)
    _, undone, withdrawn, _ = browser.list_texts("#versions td[data-label=Details]")
    assert undone.startswith("Undone by version 4.") and withdrawn.endswith("Wrong labels.")


def test_change_of_an_accuracy_is_in_points(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for seed, score in ((0, 0.4), (10, 0.8)):
        report_score(federation, federation.publish_round(seed), score)
    browser.open_federation(federation.operator)
    browser.wait_for_text("#versions", "+40 points against v1")


def test_missing_and_joining_members_are_named(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path, [*"abc", "absent"], quorum=3)
    federation.upload("abc")
    federation.operator.change_round(deadline_seconds=0.001, round_number=1)
    browser.open_federation(federation.operator)
    for selector in ("#last-merge", "#versions"):
        browser.wait_for_text(selector, "Missing: absent")
    federation.operator.add_member("joiner", federation.directory)
    browser.find_element("#member-filter").send_keys("join")
    wait_until(lambda: browser.list_texts("#members") == ["Joins in the next round: joiner"])


def test_one_long_name_leaves_the_member_list_usable(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path, ["a" * 64, *(f"chain-{i:03}" for i in range(299))])
    browser.open_federation(federation.operator)
    visible_count = browser.driver.execute_script(
        "const list = document.querySelector('#members .named'); return [...list.children].filter("
        "(item) => item.getBoundingClientRect().bottom <= list.getBoundingClientRect().bottom).length"
    )
    assert visible_count >= 60


def test_added_and_restored_classes_count_as_unpublished(shared_cluster, browser, tmp_path):
    spec = create_mlp_spec((6, 8, 3), class_names=("milk", "tea", "rice"))
    federation = start_federation(shared_cluster, tmp_path, spec=spec)
    federation.operator.retire_classes(["tea"])
    federation.run_round([create_named_update(spec, spec.class_names, seed) for seed in range(2)])
    federation.operator.add_classes(["tea", *(f"new-{index}" for index in range(20))])
    browser.open_federation(federation.operator)
    assert browser.list_texts("#catalog dt + dd") == ["23", "21", "0"]
    (names,) = browser.list_texts("#catalog .names")
    assert names.startswith("Not yet published: tea, new-0") and names.endswith("new-10 and 9 more")


def test_unreachable_quorum_and_the_cancellation_of_its_round(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path, "abcd", quorum=3)
    operator = federation.operator
    federation.upload("ac")
    operator.change_federation(quorum=2, allow_small_quorum=True)
    for name in "cd":
        operator.remove_member(name)
    operator.reject_input("c", round_number=1)
    browser.open_federation(operator)
    for expected in ("The quorum is 3", "The deadline has passed"):
        browser.wait_for_text("#round p", expected)
        (text,) = browser.list_texts("#round")
        assert "lower its quorum or cancel it" in text and "%" not in text
        assert f"{federation.name}Round 1: {expected}" in browser.list_texts("#alerts")[0]
        operator.change_round(deadline_seconds=0.001, round_number=1)

    operator.cancel_round("<b>Two</b> chains left.", round_number=1)
    browser.wait_for_text("#cancellations", "Cancelled rounds")
    reason = "The operator cancelled round 1. Reason: <b>Two</b> chains left."
    assert browser.list_texts("#cancellations td") == ["1", "1", f"{reason}Uploads: a"]


def test_ties_raise_no_alert_and_a_score_in_percent_moves_no_figure(shared_cluster, browser, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    for seed in (0, 10):
        version = federation.publish_round(seed)
        report_score(federation, version, 0.83, "ab")
        report_score(federation, version, 83, "c")
    browser.open_federation(federation.operator)
    assert browser.list_texts("figcaption")[:2] == [
        "83.0%v2, 3 of 3 members; 83.0% alone",
        "0 of 3v2; 3 equal, 0 lower",
    ]
    assert federation.name not in browser.list_texts("#alerts")[0]
