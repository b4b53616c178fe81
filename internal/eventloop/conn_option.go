package eventloop

// CallWithDescriptor returns the error of operation on the descriptor of an attached Conn. After Close that is -1.
func (c *Conn) CallWithDescriptor(operation func(descriptor int) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return operation(c.descriptor)
}
