package api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateCheckInterval is the least time between two reads of the certificate files.
const certificateCheckInterval = time.Second

// certificateFiles serves the operator's certificate and follows changes of its files. It compares
// contents, not modification times, which renewal tools and symbolic links do not always change.
type certificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	checkedAt   time.Time
}

func openCertificateFiles(certificatePath, keyPath string, logger *slog.Logger) (*certificateFiles, error) {
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath, logger: logger}
	return files, files.loadCertificate()
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.checkedAt) >= certificateCheckInterval {
		if err := f.loadCertificate(); err != nil {
			f.logger.Warn("keeping the previous HTTPS certificate", "error", err)
		}
	}
	return f.certificate, nil
}

func (f *certificateFiles) loadCertificate() error {
	f.checkedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("load api.tls_certificate_file %q and api.tls_key_file %q: %w", f.certificatePath, f.keyPath, err)
	}
	if f.certificate == nil || !f.certificate.Leaf.Equal(certificate.Leaf) {
		f.logger.Info("loaded the HTTPS certificate", "path", f.certificatePath, "expires_at", certificate.Leaf.NotAfter)
	}
	f.certificate = &certificate
	return nil
}
