# `make demo` and `make test` first install whatever is missing.
export PATH := $(HOME)/.cargo/bin:$(PATH)

.PHONY: audit build deb demo demo-down dist lint setup test test-long test-package test-stalls

build: setup
	cargo build --release --workspace

# The program alone, optimised as a whole, for packages.
dist: setup
	cargo build --profile dist -p larkfs

deb: dist
	@packaging/build-deb target/dist/larkfs target

rpm: dist
	@scripts/setup rpm
	@packaging/build-rpm "$$(packaging/build-deb target/dist/larkfs target)" target

.PHONY: rpm

# Licences and advisories of all dependencies. It fetches the advisory database.
audit: setup
	@[ -x target/tools/bin/cargo-deny ] || cargo install --quiet --locked --root target/tools cargo-deny
	target/tools/bin/cargo-deny check

demo: build
	scripts/demo

demo-down:
	scripts/demo down

test: lint
	scripts/test

# A million fsx operations, a million names in one directory, Blender, the larger models, the slow drills, and ten
# million calls that are compared with a local directory. Also all of `make test`, where a stale mark then fails.
# This turns on the tests that are marked `ignore`. They are off because they take long: the ten million calls alone
# took an hour (journal/bugs/T3-the-differentials-allowances.md). They gain depth, such as models of up to 4.6 million
# states against 0.6 million (journal/model.md). Run them before a release.
test-long: test-package
	@scripts/setup long-tests
	cargo build --release --workspace
	LARKFS_STRICT_MARKS=true scripts/test
	cargo test --release -p larkfs-posix -- --ignored --nocapture
	cargo test --release -p larkfs-fs --test fs -- --ignored
	STORM_SECONDS=60 cargo test --release -p larkfs-posix --test scenarios storm -- --nocapture
	cargo test --release -p larkfs-model -- --ignored --nocapture
	cargo test --release -p larkfs --test operations import -- --ignored
	cargo test --release -p larkfs-lab --test check -- --ignored
	lab/bugs/run --needing solitude --programs target/release
	for kernel in 6.1 6.12; do test ! -e target/tools/linux-$$kernel || scripts/on-kernel $$kernel lab/bugs/run -j 1 --programs target/release --logs /tmp/logs N500 || exit; done
	lab/formats/mixed-versions
	cargo test --release -p larkfs-lab --test differential -- --ignored --nocapture

# Holds real processes to the promised waits while one node dies or is sick: 5 s for any call on another node, and
# 500 ms more than usual for a call that needs nothing of the victim. The second run strikes the council's leader.
# The third holds readers of hot tiles to the promised share of throughput.
# It needs root and a quiet host with 16 cores or more, and takes about ten minutes once the programs are built.
STALLS = target/release/larkfs-lab check --nodes=12 --workers=2 --pause-ms=30 --fault-seconds=7 \
	--stall-seconds=5 --bystander-seconds=0.5
SICK = lost-large-packets,lost-packets,no-tcp,hung-disk,crash-loop
test-stalls: build
	@scripts/setup tests
	$(STALLS) --faults=calm,kill,clean-stop,pause,cut,power-loss,disk-errors,truncated-database,clone,$(SICK)
	$(STALLS) --faults=calm,kill,cut,$(SICK) --at-leader
	PATH=$(CURDIR)/target/release:$$PATH python3 lab/bugs/scripts/throughput/tiles_cost_of_a_node.py

# The packages, on three containers that boot systemd. It needs root, and takes ten minutes once the program is built.
test-package: dist build
	@scripts/setup package-test
	packaging/test "$$(packaging/build-deb target/dist/larkfs target)"
	packaging/samba/tests/gateways "$$(packaging/build-deb target/dist/larkfs target)"
	packaging/test "$$(packaging/build-rpm "$$(packaging/build-deb target/dist/larkfs target)" target)"
	target/tools/smb/bin/python lab/bugs/run --needing packages -j 1 --programs target/release

lint:
	@scripts/setup tests
	scripts/lint-scripts
	lab/sim/planted/run --check
	lab/sim/shrunk/run --check
	lab/bugs/run --check
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings

setup:
	@scripts/setup
