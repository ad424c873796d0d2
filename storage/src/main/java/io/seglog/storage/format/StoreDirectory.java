package io.seglog.storage.format;

import io.seglog.runtime.BadSectorMaskingFile;
import io.seglog.runtime.Disk;
import io.seglog.runtime.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory of one store, whose files are named by a number and a type. Disk calls block. */
public record StoreDirectory(Disk disk, String path) {
  private static final int NUMBER_LENGTH = 12;
  private static final Pattern PACK_NAME =
      Pattern.compile("([0-9]{12})-([0-9]{12})-([0-9]{12})\\.pack");

  /** The role of a file. Its name in lower case is the file name extension. */
  public enum FileType {
    /** A data file with one frame per group commit. */
    LOG,
    /** A data file that the cleaner wrote, sorted by segment and offset. */
    PACK,
    /** The index of the data file with the same number. */
    INDEX,
    /** A former log file, kept because overwriting is faster than allocating blocks. */
    SPARE,
    /** An incomplete pack file. */
    PARTIAL_PACK,
    /** An incomplete index file. */
    PARTIAL_INDEX;

    private String getExtension() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String getFilePath(long number, FileType type) {
    return path + "/" + formatNumber(number) + "." + type.getExtension();
  }

  public String getDataFilePath(DataFileName name) {
    if (name.firstLogNumber() == name.number()) {
      return getFilePath(name.number(), name.type());
    }
    return path
        + "/"
        + String.join(
            "-",
            formatNumber(name.number()),
            formatNumber(name.firstLogNumber()),
            formatNumber(name.lastLogNumber()))
        + ".pack";
  }

  /** Returns the log and pack files in log order. A pack file precedes those that it replaced. */
  public List<DataFileName> listDataFiles() throws IOException {
    List<DataFileName> names = new ArrayList<>();
    // A pack file of format version 1 is named like a log file, and covers its own number too.
    for (FileType type : List.of(FileType.LOG, FileType.PACK)) {
      listFiles(type).forEach(number -> names.add(new DataFileName(number, type, number, number)));
    }
    for (String entry : disk.listDirectory(path)) {
      Matcher matcher = PACK_NAME.matcher(entry);
      if (matcher.matches()) {
        names.add(
            new DataFileName(
                Long.parseLong(matcher.group(1)),
                FileType.PACK,
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3))));
      }
    }
    names.sort(DataFileName.ORDER);
    return names;
  }

  public DiskFile openDataFile(DataFileName name, Disk.OpenOption... options) throws IOException {
    return openPath(getDataFilePath(name), options);
  }

  /** Returns the ascending numbers of the files of {@code type}. */
  public List<Long> listFiles(FileType type) throws IOException {
    Pattern pattern = Pattern.compile("[0-9]{" + NUMBER_LENGTH + "}\\." + type.getExtension());
    return disk.listDirectory(path).stream()
        .filter(pattern.asMatchPredicate())
        .map(name -> Long.parseLong(name.substring(0, NUMBER_LENGTH)))
        .toList();
  }

  public DiskFile openFile(long number, FileType type, Disk.OpenOption... options)
      throws IOException {
    return openPath(getFilePath(number, type), options);
  }

  public void changeFileType(long number, FileType oldType, FileType newType) throws IOException {
    disk.renameFile(getFilePath(number, oldType), getFilePath(number, newType));
  }

  public void deleteFile(long number, FileType type) throws IOException {
    disk.deleteFile(getFilePath(number, type));
  }

  public void syncEntries() throws IOException {
    disk.syncDirectory(path);
  }

  private DiskFile openPath(String filePath, Disk.OpenOption... options) throws IOException {
    return new BadSectorMaskingFile(
        disk.openFile(filePath, options), disk, Catalog.getFile(this).listPaths());
  }

  private static String formatNumber(long number) {
    String digits = Long.toString(number);
    return "0".repeat(NUMBER_LENGTH - digits.length()) + digits;
  }
}
