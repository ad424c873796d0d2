package io.seglog.cli.command;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options and help layout of each command that acts on a cluster. */
@Command(sortOptions = false, abbreviateSynopsis = true, footerHeading = "%nExamples:%n")
public class CommonOptions {
  @Option(
      names = "--dir",
      order = 101,
      paramLabel = "D",
      defaultValue = "${env:SEGLOG_CLUSTER_DIR:-.seglog}",
      description = "Directory of a local cluster. Default: ${DEFAULT-VALUE}")
  public Path clusterDirectory;

  @Option(names = "--json", order = 103, description = "Prints the result as JSON.")
  public boolean json;
}
