package pullwire

// #include "bridge.h"
import "C"

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
)

// Credentials are an immutable identity and its trust roots. They need no Close.
type Credentials struct {
	// Only this inner value has the finalizer, so a copy of the Credentials stays valid.
	handle *credentialsHandle
	name   string
}

type credentialsHandle struct {
	native *C.pullwire_credentials
}

// CredentialSources are file paths for [LoadCredentialFiles], and PEM texts for [ParseCredentials].
type CredentialSources struct {
	// Certificate is the leaf certificate, followed by any intermediates.
	Certificate string
	// PrivateKey of LoadCredentialFiles may also be a URI, such as "pkcs11:token=gateway;object=key".
	PrivateKey string
	// Passphrase decrypts the private key, or is the PIN of its token. It is optional.
	Passphrase string
	// Authority is the CA certificates that peers must chain to.
	Authority string
	// RevocationList is optional.
	RevocationList string
}

// LoadCredentials reads a directory as `pullwire cert issue` writes it: certificate.pem,
// private_key.pem, authority.pem and, if it exists, revocation_list.pem.
func LoadCredentials(directory string) (*Credentials, error) {
	paths := CredentialSources{
		Certificate:    filepath.Join(directory, "certificate.pem"),
		PrivateKey:     filepath.Join(directory, "private_key.pem"),
		Authority:      filepath.Join(directory, "authority.pem"),
		RevocationList: filepath.Join(directory, "revocation_list.pem"),
	}
	if _, err := os.Stat(paths.RevocationList); errors.Is(err, os.ErrNotExist) {
		paths.RevocationList = ""
	}
	return LoadCredentialFiles(paths)
}

// LoadCredentialFiles reads credentials from PEM files.
func LoadCredentialFiles(paths CredentialSources) (*Credentials, error) {
	return makeCredentials(paths, true)
}

// ParseCredentials reads credentials from PEM texts.
func ParseCredentials(texts CredentialSources) (*Credentials, error) {
	return makeCredentials(texts, false)
}

func makeCredentials(sources CredentialSources, hasPaths bool) (*Credentials, error) {
	var a arena
	defer a.free()
	certificate, key := a.copyString(sources.Certificate), a.copyString(sources.PrivateKey)
	authority, list := a.copyString(sources.Authority), a.copyOptionalString(sources.RevocationList)
	passphrase := a.copyOptionalString(sources.Passphrase)
	handle := new(credentialsHandle)
	err := a.call(func(e *C.pullwire_error) C.pullwire_status {
		if hasPaths {
			return C.pullwire_credentials_load_files_with_passphrase_with_error(certificate, key, authority, list, passphrase, &handle.native, e)
		}
		return C.pullwire_credentials_parse_pem_with_passphrase_with_error(certificate, key, authority, list, passphrase, &handle.native, e)
	})
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{handle, C.GoString(C.pullwire_credentials_get_name(handle.native))}
	runtime.SetFinalizer(handle, func(h *credentialsHandle) { C.pullwire_credentials_free(h.native) })
	return credentials, nil
}

// Name returns the name that peers see: the first DNS name in the certificate.
func (c *Credentials) Name() string { return c.name }

// borrowCredentials returns nil for nil, and otherwise a handle that is valid until a is freed.
func (a *arena) borrowCredentials(credentials *Credentials) *C.pullwire_credentials {
	if credentials == nil || credentials.handle == nil {
		return nil
	}
	a.credentials = credentials.handle
	return credentials.handle.native
}
