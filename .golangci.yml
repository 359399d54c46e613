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
    # The rooms of docs/architecture.md. None imports one above it.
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
          allow: [keelway.example/oncesig/internal/coordinator/admit]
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
            - pkg: keelway.example/oncesig/internal/host
            - pkg: keelway.example/oncesig/internal/trust
        foundations:
          list-mode: lax
          files: ["**/internal/host/**", "**/internal/trust/**", "**/internal/protocol/**", "**/internal/crypto/**", "**/client/**", "**/api/**", "!$test"]
          deny:
            - pkg: keelway.example/oncesig/internal/testing
            - pkg: keelway.example/oncesig/internal/ops
            - pkg: keelway.example/oncesig/internal/node
            - pkg: keelway.example/oncesig/internal/coordinator
            - pkg: keelway.example/oncesig/internal/party
            - pkg: keelway.example/oncesig/internal/keys
            - pkg: keelway.example/oncesig/internal/safety
    forbidigo:
      forbid:
        - pattern: AllThreadsSyscall|SlackenTimers
          msg: it freezes the process while any thread waits for the disk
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

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
