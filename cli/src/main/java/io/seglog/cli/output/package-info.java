/**
 * The standard streams, tables, JSON and SVG. Depends only on Gson. Confined to a command's thread.
 */
package io.seglog.cli.output;
