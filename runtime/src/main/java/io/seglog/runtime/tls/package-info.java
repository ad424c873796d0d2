/** Certificates and TLS configuration for brokers and clients. Depends on Netty. Thread-safe. */
package io.seglog.runtime.tls;
