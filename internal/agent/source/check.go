package source

import "fmt"

// CheckLocation returns the error with which Run would refuse config.Location, and opens nothing.
func CheckLocation(config Config) error {
	if resolved, err := resolveLocation(config); err != nil {
		return fmt.Errorf("source %q: %w", resolved.name, err)
	}
	return nil
}
