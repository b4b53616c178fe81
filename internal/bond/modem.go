package bond

// ModemConfig describes one network interface of a vehicle.
type ModemConfig struct {
	// IsUnmetered says that the interface's bytes cost nothing.
	IsUnmetered bool
}

// Modem is the one view of a network interface that the Senders of a vehicle share. Calls on Senders
// that share a Modem must not be concurrent, and must use one clock.
type Modem struct {
	config ModemConfig
}

// NewModem returns a Modem that no Sender uses yet.
func NewModem(config ModemConfig) *Modem { return &Modem{config: config} }
