/**
 * Consumer groups: the service that every broker offers, and the choice of each group's
 * coordinator. Depends on {@code metadata} and {@code membership}. Confined to the control loop.
 */
package io.seglog.groups;
