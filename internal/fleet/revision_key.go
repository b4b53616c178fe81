package fleet

// GetRevisionKey returns the control key that changes with every addition, change and deletion of cameras.
func GetRevisionKey() string { return allocatorSchema.Key("") }
