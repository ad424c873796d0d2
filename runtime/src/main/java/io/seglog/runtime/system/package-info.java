/**
 * Implements the {@code io.seglog.runtime} interfaces with Netty and the file system. Only process
 * entry points use this package.
 */
package io.seglog.runtime.system;
