/** The standard streams, tables and JSON. Depends only on Gson. Confined to a command's thread. */
package io.seglog.cli.output;
