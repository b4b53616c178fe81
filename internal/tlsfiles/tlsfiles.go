// Package tlsfiles serves an operator's certificate from its files.
//
// It imports no other fieldcam package, starts no goroutine and is safe for concurrent use.
package tlsfiles

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// CheckInterval is the least time between two reads of the certificate files.
const CheckInterval = time.Second

// Files serves the operator's certificate and follows changes of its files. It compares
// contents, not modification times, which renewal tools and symbolic links do not always change.
type Files struct {
	settingPrefix            string
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	checkedAt   time.Time
}

// Open reads both files. Errors name them as the settings tls_certificate_file and tls_key_file after settingPrefix.
func Open(settingPrefix, certificatePath, keyPath string, logger *slog.Logger) (*Files, error) {
	files := &Files{settingPrefix: settingPrefix, certificatePath: certificatePath, keyPath: keyPath, logger: logger}
	return files, files.loadCertificate()
}

// GetCertificate is a value for tls.Config.GetCertificate.
func (f *Files) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.checkedAt) >= CheckInterval {
		if err := f.loadCertificate(); err != nil {
			f.logger.Warn("keeping the previous HTTPS certificate", "error", err)
		}
	}
	return f.certificate, nil
}

func (f *Files) loadCertificate() error {
	f.checkedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("load %stls_certificate_file %q and %stls_key_file %q: %w", f.settingPrefix, f.certificatePath, f.settingPrefix, f.keyPath, err)
	}
	if f.certificate == nil || !f.certificate.Leaf.Equal(certificate.Leaf) {
		f.logger.Info("loaded the HTTPS certificate", "path", f.certificatePath, "expires_at", certificate.Leaf.NotAfter)
	}
	f.certificate = &certificate
	return nil
}
