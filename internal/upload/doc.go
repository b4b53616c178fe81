// Package upload owns the upload policies and the footage requests in the control state, and derives from them and from
// the legal holds what each camera's agent is told: its Directive.
//
// It imports control, media, wait and apierror. All methods of Service are safe for concurrent use, and its reads need no quorum.
// Run owns the goroutine that reports changes and completes requests.
package upload
