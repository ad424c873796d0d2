/**
 * The groups that this broker coordinates: members, topics and commits, all as soft state. Depends
 * on {@code metadata} and {@code groups.statemachine}. Confined to the control loop.
 */
package io.seglog.groups.coordinator;
