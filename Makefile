# `make demo` and `make test` first install whatever is missing.
export PATH := $(HOME)/.cargo/bin:$(PATH)

.PHONY: audit build deb demo demo-down lint setup test test-long test-package

build: setup
	cargo build --release --workspace

deb: build
	@packaging/build-deb target/release/larkfs target

# Licences and advisories of all dependencies. It fetches the advisory database.
audit: setup
	@[ -x target/tools/bin/cargo-deny ] || cargo install --quiet --locked --root target/tools cargo-deny
	target/tools/bin/cargo-deny check

demo: build
	scripts/demo

demo-down:
	scripts/demo down

test: lint
	@scripts/setup tests
	scripts/test

# A million fsx operations, a million names in one directory, Blender, the larger models and the slow drills.
test-long: test-package
	@scripts/setup long-tests
	cargo build --release --workspace
	cargo test --release -p larkfs-posix -- --ignored --nocapture
	cargo test --release -p larkfs-client --test client -- --ignored
	cargo test --release -p larkfs-model -- --ignored --nocapture
	cargo test --release -p larkfs-lab --test check -- --ignored

# The package, on three containers that boot systemd. It needs root, and takes two minutes once the program is built.
test-package: build
	@scripts/setup package-test
	packaging/test "$$(packaging/build-deb target/release/larkfs target)"

lint: setup
	lab/sim/planted/run --check
	lab/sim/shrunk/run --check
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings

setup:
	@scripts/setup
