PYTHON ?= python3
export PATH := $(CURDIR)/.venv/bin:$(PATH)
INSTALL := .venv/bin/pip install --quiet --constraint requirements.lock
PYTEST := OMP_NUM_THREADS=1 .venv/bin/pytest --numprocesses auto --maxprocesses 16 --dist worksteal

.PHONY: demo test test-unit test-etcd-3.5 test-flower lint lock

demo: .venv/installed
	.venv/bin/fedmerge demo

test: .venv/installed-dev
	scripts/install-etcd .venv/bin
	scripts/install-proxies .venv/bin
	scripts/install-chromium
	scripts/install-seaweedfs .venv/bin
	.venv/bin/python -c 'from fedmerge.merge.compilation import compile_kernels; compile_kernels()'
	$(PYTEST)

# Needs no cluster. It omits the tests that compile the kernels again or replay the released algorithms.
test-unit: .venv/installed-dev
	.venv/bin/python -c 'from fedmerge.merge.compilation import compile_kernels; compile_kernels()'
	$(PYTEST) tests/rounds tests/formats tests/importance tests/merge --ignore tests/merge/released -k "not cpu_target" \
		$(addprefix --ignore tests/merge/,test_compilation.py test_determinism.py test_kernel_cache.py reference/test_reproducibility.py)

# Repeats the tests of etcd's behaviour on the etcd 3.5 of Debian 13. Needs a Debian host.
test-etcd-3.5: .venv/installed-dev
	scripts/install-etcd .venv/etcd-3.5 trixie
	.venv/etcd-3.5/etcd --version | grep '^etcd Version: 3\.5\.'
	PATH="$(CURDIR)/.venv/etcd-3.5:$$PATH" $(PYTEST) tests/cluster tests/metadata tests/stored_data

test-flower: .venv/flower/installed
	OMP_NUM_THREADS=1 .venv/flower/bin/python -m pytest --numprocesses 2 --dist worksteal tests/flower

lint: .venv/installed-dev
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

# Rewrites the lock file with the newest versions that pyproject.toml allows.
lock:
	$(PYTHON) -m venv --clear build/lock
	build/lock/bin/pip install --quiet --editable '.[dev]'
	build/lock/bin/pip freeze --exclude-editable | sed 's/+cpu$$//' > requirements.lock

.venv/bin/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml requirements.lock | .venv/bin/pip
	$(INSTALL) --editable .
	touch $@

.venv/installed-dev: pyproject.toml requirements.lock | .venv/bin/pip
	$(INSTALL) --editable '.[dev]'
	touch $@ .venv/installed

# Flower pins older packages than requirements.lock. This environment holds them, and takes the rest from .venv.
.venv/flower/installed: .venv/installed-dev
	.venv/bin/python -m venv --clear --without-pip .venv/flower
	echo $(CURDIR)/.venv/lib/python*/site-packages > "$$(echo .venv/flower/lib/python*/site-packages)/development.pth"
	.venv/flower/bin/python -m pip install --quiet --editable '.[flower]' flwr==1.47.0
	touch $@
