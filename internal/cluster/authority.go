package cluster

// GetAuthorityPEM returns the certificate with which clients verify the nodes' default HTTPS certificates.
func (c *Cluster) GetAuthorityPEM() []byte { return c.store.credentials.Authority().CertificatePEM() }
