#!/usr/bin/env bash
# Fails if `make generate` would change a file. It works on a copy, so builds can run beside it.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

git ls-files -z | xargs -0 cp --parents -t "$work"
cd "$work"
git init --quiet
git add --all --force
make generate
git diff --exit-code
