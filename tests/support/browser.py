"""Headless Chromium on a cluster's dashboard. ``scripts/install-chromium`` provides the programs."""

import os
import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.common.by import By

from tests.support.waiting import wait_until


class DashboardBrowser:
    def __init__(self, driver):
        self.driver = driver

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def list_texts(self, selector):
        """Return the text of each visible match. One script reads them, so a refresh cannot interleave."""
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter((element) => element.checkVisibility()).map((element) => element.textContent)",
            selector,
        )

    def wait_for_text(self, selector, expected):
        wait_until(lambda: expected in " ".join(self.list_texts(selector)), f"{expected!r} in {selector}")

    def submit_token(self, token):
        self.wait_for_text("#sign-in", "Sign in")
        self.find_element("#token").send_keys(token + "\n")

    def sign_in(self, token):
        self.submit_token(token)
        self.wait_for_text("#cluster", "Cluster")

    def open_federation(self, operator):
        self.driver.execute_script("location.hash = arguments[0]", operator.federation)
        self.sign_in(operator.credentials.token)

    def list_errors(self):
        """Return the script errors, CSP violations and failed requests since the last call."""
        return [entry["message"] for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]

    def set_viewport(self, width, height=900):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def save_screenshot(self, path, width, color_scheme):
        features = [{"name": "prefers-color-scheme", "value": color_scheme}]
        self.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})
        self.set_viewport(width)
        self.set_viewport(width, self.driver.execute_script("return document.body.scrollHeight"))
        self.driver.save_screenshot(str(path))


def _import_certificate_authority(home_directory, ca_path):
    """Chromium on Linux reads the authorities that its user trusts from this NSS database."""
    database = Path(home_directory, ".pki", "nssdb")
    database.mkdir(parents=True)
    for arguments in ("-N", "--empty-password"), ("-A", "-n", "fedmerge", "-t", "C,,", "-i", ca_path):
        subprocess.run(["certutil", "-d", f"sql:{database}", *arguments], check=True)


@contextmanager
def open_browser(cluster, trusts_cluster=True):
    """Open the first node's root URL in a new profile that trusts the cluster's CA and resolves no name."""
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    assert browser_path and driver_path, "chromium and chromedriver are not on PATH; run `make test`."
    node = next(iter(cluster.nodes.values()))
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in (
        "--headless",
        "--no-sandbox",  # Chromium's sandbox does not start as root or in most containers.
        "--disable-dev-shm-usage",
        "--disable-gpu",
        "--hide-scrollbars",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ):
        options.add_argument(argument)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home_directory:
        if trusts_cluster:
            _import_certificate_authority(home_directory, cluster.bundles.dashboard_ca_path)
        service = webdriver.ChromeService(driver_path, env=os.environ | {"HOME": home_directory})
        with webdriver.Chrome(options, service) as driver:
            browser = DashboardBrowser(driver)
            browser.set_viewport(1280)
            driver.get(node.config.url)
            yield browser
