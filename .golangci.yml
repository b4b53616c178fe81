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
    - gocognit
    - gocritic
    - misspell
    - modernize
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      rules:
        product:
          files: ["!$test", "!**/internal/sim/**", "!**/cmd/**", "!**/test/**"]
          deny:
            - pkg: example.com/fieldcam/internal/sim
              desc: product packages do not depend on the simulator
        media:
          files: ["**/internal/media/*.go", "!$test"]
          deny:
            - pkg: example.com/fieldcam
              desc: media is the lowest layer
        bond:
          files: ["**/internal/bond/*.go", "!$test"]
          list-mode: lax
          allow: [example.com/fieldcam/internal/media, example.com/fieldcam/internal/wire]
          deny:
            - pkg: example.com/fieldcam
              desc: bond depends on media and wire only
            - pkg: net$
              desc: bond does no I/O
            - pkg: os$
              desc: bond does no I/O
        etcd:
          files: ["!**/internal/cluster/**"]
          deny:
            - pkg: go.etcd.io
              desc: only internal/cluster uses etcd
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
formatters:
  enable: [gofmt, goimports]
