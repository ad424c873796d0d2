/**
 * Identifiers, message types, errors and the record batch layout. Depends on no other Seglog
 * package. All types are immutable or stateless.
 */
package io.seglog.protocol;
