/**
 * The {@link io.seglog.runtime.Environment} through which all other code gets time, randomness,
 * threads and the network, so that it runs unchanged in the simulator. The interfaces of I/O are in
 * the subpackages {@code network} and {@code disk}. Client programs import the types of this
 * package. The module may depend only on {@code io.seglog.protocol}.
 */
package io.seglog.runtime;
