# Entry points for building, testing and trying quorumfs on Debian 12.
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# It runs alone, because it would make other tests miss their deadlines.
OVERLOAD_TEST := tests/checker/test_overload_run.py
CPP_FILES = $(shell find src include python tests -name '*.cpp' -o -name '*.h')
# The arguments are a preset and the name of a JUnit file, which has the duration of each test.
RUN_CTEST = ctest --test-dir build/$(1)/tests --parallel $(CORE_COUNT) --output-on-failure \
	--no-tests=error --output-junit ../$(2).xml
REPEAT_COUNT := 20

.PHONY: build build-tests build-asan build-tsan run check test test-overload test-python test-asan \
	test-tsan repeat-tests lint format package install-packages install-test-packages clean
# Each of these targets uses all cores.
.NOTPARALLEL:

build: install-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --target quorumfs

run: build
	tools/run_demo.sh build/release/quorumfs

build-tests: install-packages install-test-packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release

check: build-tests
	$(call RUN_CTEST,release,ctest) --timeout 900

test: check test-overload test-python

test-overload: build-tests
	$(PYTHON) -m pytest $(OVERLOAD_TEST) --dist no

test-python: build-tests
	$(PYTHON) -m pytest tests --ignore $(OVERLOAD_TEST) --numprocesses auto \
		--junitxml build/release/pytest.xml

repeat-tests: build-tests
	$(if $(TESTS),,$(error set TESTS to the files or ids of Python tests))
	$(PYTHON) -m pytest $(TESTS) --numprocesses auto --repeat-under-load $(REPEAT_COUNT)

build-asan test-asan: TEST_LAYERS := unit simulation
# A simulation has one thread, so it cannot have a data race.
build-tsan test-tsan: TEST_LAYERS := unit
build-asan build-tsan: build-%: install-packages install-test-packages
	cmake --preset $* --log-level=WARNING
	cmake --build build/$* --target $(TEST_LAYERS:=_tests)

test-tsan: export TSAN_OPTIONS := suppressions=$(CURDIR)/tests/tsan_suppressions.txt
test-asan test-tsan: export QUORUMFS_SEED_COUNT ?= 1
test-asan test-tsan: test-%: build-%
	$(call RUN_CTEST,$*,ctest-$$(echo $(TEST_LAYERS) | tr ' ' -)) --timeout 7200 \
		--label-regex "$$(echo $(TEST_LAYERS) | tr ' ' '|')"

lint: build install-test-packages
	clang-format-19 --dry-run --Werror $(CPP_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy --strict $$(find python tools tests/checker/history_checker -name '*.py' -o -name '*.pyi')
	$(PYTHON) tools/run_clang_tidy.py build/release src python tests

format:
	clang-format-19 -i $(CPP_FILES)

package: build
	cmake --build build/release --target package

install-packages:
	@tools/install_packages.sh tools/packages.txt

install-test-packages:
	@tools/install_packages.sh tools/test_packages.txt

clean:
	rm -rf build
