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
    - exhaustive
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
    exhaustive:
      check: [switch, mapliteral]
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
          files: ["**/internal/bond/**", "!$test"]
          list-mode: lax
          allow: [example.com/fieldcam/internal/bond/, example.com/fieldcam/internal/media, example.com/fieldcam/internal/prefetch, example.com/fieldcam/internal/wire]
          deny:
            - pkg: example.com/fieldcam
              desc: bond depends on media, prefetch and wire only
            - pkg: net$
              desc: bond does no I/O
            - pkg: os$
              desc: bond does no I/O
        cluster:
          files: ["**/internal/cluster/**"]
          deny:
            - { pkg: example.com/fieldcam/internal/auth, desc: auth depends on cluster }
            - { pkg: example.com/fieldcam/internal/fleet, desc: fleet depends on cluster }
            - { pkg: example.com/fieldcam/internal/ownership, desc: ownership depends on cluster }
        footage:
          files: ["**/internal/recording/footage/*.go", "!$test"]
          list-mode: lax
          allow: [example.com/fieldcam/internal/media, example.com/fieldcam/internal/store, example.com/fieldcam/internal/ownership/record]
          deny:
            - { pkg: example.com/fieldcam, desc: "footage depends on media, store and record only" }
            - { pkg: context$, desc: footage does no I/O }
        etcd:
          files: ["!**/internal/cluster/**"]
          deny:
            - pkg: go.etcd.io
              desc: only internal/cluster uses etcd
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
    rules:
      # Code that stores or describes footage must name every track, series and timeline state.
      - linters: [exhaustive]
        path-except: ^(cmd/fieldcam/|internal/(recording|store)/|internal/media/track\.go|internal/api/(footage|export|retention|camera_deletion)\.go)
      - linters: [exhaustive]
        path: _test\.go
formatters:
  enable: [gofmt, goimports]
