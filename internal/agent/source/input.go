package source

// Input is one connection that a server outside this package has accepted and authenticated. Run reads it once.
type Input struct {
	// name holds no secret.
	name string
	read readFunc
}
