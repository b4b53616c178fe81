// Package web embeds the console: native ES modules with JSDoc types and no build step.
//
// It imports no other fieldcam package and starts no goroutine.
package web

import "embed"

// Files holds the console, with index.html at its root.
//
//go:embed *.html *.js *.svg */*
var Files embed.FS
