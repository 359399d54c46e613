version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # The rooms of CONTRIBUTING.md. None imports one above it.
    depguard:
      rules:
        ops:
          list-mode: lax
          files: ["**/internal/ops/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
        coordinator:
          list-mode: lax
          files: ["**/internal/coordinator/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
        party:
          list-mode: lax
          files: ["**/internal/party/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
        keys:
          list-mode: lax
          files: ["**/internal/keys/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
        safety:
          list-mode: lax
          files: ["**/internal/safety/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/peers
            - pkg: keelway.example/oncesig/internal/host
            - pkg: keelway.example/oncesig/internal/trust
        peers:
          list-mode: lax
          files: ["**/internal/peers/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
        host:
          list-mode: lax
          files: ["**/internal/host/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
            - pkg: keelway.example/oncesig/internal/peers
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
            - pkg: keelway.example/oncesig/internal/peers
            - pkg: keelway.example/oncesig/internal/host
        trust:
          list-mode: lax
          files: ["**/internal/trust/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
            - pkg: keelway.example/oncesig/internal/peers
            - pkg: keelway.example/oncesig/internal/host
            - pkg: keelway.example/oncesig/internal/protocol
        crypto:
          list-mode: lax
          files: ["**/internal/crypto/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
            - pkg: keelway.example/oncesig/internal/peers
            - pkg: keelway.example/oncesig/internal/host
            - pkg: keelway.example/oncesig/internal/protocol
            - pkg: keelway.example/oncesig/internal/trust
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
            - pkg: keelway.example/oncesig/internal/peers
            - pkg: keelway.example/oncesig/internal/host
            - pkg: keelway.example/oncesig/internal/protocol
            - pkg: keelway.example/oncesig/internal/trust
            - pkg: keelway.example/oncesig/internal/crypto
        public:
          list-mode: lax
          files: ["**/client/**", "**/api/**", "**/internal/caller/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
            - pkg: keelway.example/oncesig/internal/peers
            - pkg: keelway.example/oncesig/internal/host
    forbidigo:
      forbid:
        - pattern: AllThreadsSyscall|SlackenTimers
          msg: it freezes the process while any thread waits for the disk
        - pattern: curve\.Memoize
          msg: only a simulation may let its time depend on secrets
        - pattern: ^os\.Create$
          msg: the umask would decide who reads the file; give it a mode
    revive:
      rules:
        - name: context-as-argument
        - name: error-naming
        - name: error-strings
        - name: exported
          arguments: [disable-stuttering-check]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: unreachable-code
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: '^(bench|test|internal/testing)/|_test\.go$', text: 'os\.Create', linters: [forbidigo] }

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
