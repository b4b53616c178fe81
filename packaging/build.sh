#!/usr/bin/env bash
# Builds static binaries and Debian packages in dist/, and the client commands for Windows and macOS.
# ARCHITECTURES lists Debian architectures.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
export CGO_ENABLED=0

build_binary() {
	GOOS=${3:-linux} GOARCH=$1 GOARM=7 go build -buildvcs=auto -trimpath -ldflags "-s -w" -o "$2" ./cmd/fieldcam
}

build_package() {
	local architecture=$1 binary=$2 root=$staging/$1
	install -D "$binary" "$root/usr/bin/fieldcam"
	install -D -m 0644 -t "$root/etc/fieldcam" packaging/node.yaml packaging/debian/agent.env
	install -D -m 0644 -t "$root/etc/fieldcam-gateway" packaging/gateway.yaml
	install -D -m 0644 -t "$root/usr/lib/systemd/system" packaging/debian/*.service
	install -D -m 0644 packaging/debian/sysctl.conf "$root/usr/lib/sysctl.d/60-fieldcam.conf"
	install -D -m 0644 -t "$root/usr/share/doc/fieldcam" CHANGELOG.md docs/*.*
	install -D -m 0644 -t "$root/usr/share/doc/fieldcam/images" docs/images/*
	install -D -m 0644 LICENSE "$root/usr/share/doc/fieldcam/copyright"
	install -D -m 0644 "$staging/completion" "$root/usr/share/bash-completion/completions/fieldcam"
	install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
	find "$root/etc" -type f -printf '/etc/%P\n' >"$root/DEBIAN/conffiles"
	sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@SIZE@/$(du -sk "$root" | cut -f1)/" \
		packaging/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "dist/fieldcam_${version}_$architecture.deb"
}

rm -rf dist
mkdir dist
build_binary "$(go env GOHOSTARCH)" "$staging/fieldcam"
"$staging/fieldcam" completion bash >"$staging/completion"
version=$("$staging/fieldcam" --version | cut -d " " -f 3)
for architecture in ${ARCHITECTURES:-amd64 arm64 armhf}; do
	go_architecture=${architecture%hf}
	build_binary "$go_architecture" "dist/fieldcam-linux-$go_architecture"
	build_package "$architecture" "dist/fieldcam-linux-$go_architecture"
done
for architecture in amd64 arm64; do
	build_binary "$architecture" "dist/fieldcam-windows-$architecture.exe" windows
	build_binary "$architecture" "dist/fieldcam-macos-$architecture" darwin
done
cp web/fieldcam-verify.html dist/
(cd dist && sha256sum fieldcam* >SHA256SUMS)
