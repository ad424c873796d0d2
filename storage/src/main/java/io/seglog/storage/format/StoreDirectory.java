package io.seglog.storage.format;

import io.seglog.runtime.disk.BadSectorMaskingFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory of one store, whose files are named by a number and a type. Disk calls block. */
public record StoreDirectory(Disk disk, String path) {
  private static final int NUMBER_LENGTH = 12;
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9]{12})(?:-([0-9]{12})-([0-9]{12}))?\\.([a-z_]+)(?:-copy)?");

  /**
   * The numbered files of the directory.
   *
   * @param dataFiles the log and pack files in log order; a pack file precedes those it replaced
   */
  public record Listing(List<DataFileName> dataFiles, Map<String, List<Long>> numbersByExtension) {
    /** Returns the ascending numbers of the files of {@code type}. */
    public List<Long> getNumbers(FileType type) {
      return numbersByExtension.getOrDefault(type.extension, List.of());
    }
  }

  /** The role of a file. Its name in lower case is the file name extension. */
  public enum FileType {
    /** A data file with one frame per group commit. */
    LOG,
    /** A data file that the cleaner wrote, sorted by segment and offset. */
    PACK,
    /** The index of the data file with the same number. */
    INDEX,
    /** A page of the catalog. */
    CATALOG,
    /** A former log file, kept because overwriting is faster than allocating blocks. */
    SPARE,
    /** An incomplete pack file. */
    PARTIAL_PACK,
    /** An incomplete index file. */
    PARTIAL_INDEX;

    private final String extension = name().toLowerCase(Locale.ROOT);
  }

  public String getFilePath(long number, FileType type) {
    return path + "/" + formatNumber(number) + "." + type.extension;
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

  public Listing listFiles() throws IOException {
    var listing = new Listing(new ArrayList<>(), new HashMap<>());
    for (String entry : disk.listDirectory(path)) {
      Matcher matcher = FILE_NAME.matcher(entry);
      if (!matcher.matches()) {
        continue;
      }
      long number = Long.parseLong(matcher.group(1));
      String extension = matcher.group(4);
      listing.numbersByExtension.computeIfAbsent(extension, _ -> new ArrayList<>()).add(number);
      boolean isLog = extension.equals(FileType.LOG.extension);
      if (isLog || extension.equals(FileType.PACK.extension)) {
        // A pack file of format version 1 is named like a log file, and covers its own number too.
        boolean hasInterval = matcher.group(2) != null;
        listing.dataFiles.add(
            new DataFileName(
                number,
                isLog ? FileType.LOG : FileType.PACK,
                hasInterval ? Long.parseLong(matcher.group(2)) : number,
                hasInterval ? Long.parseLong(matcher.group(3)) : number));
      }
    }
    listing.dataFiles.sort(DataFileName.ORDER);
    return listing;
  }

  public BadSectorMaskingFile openDataFile(DataFileName name, Disk.OpenOption... options)
      throws IOException {
    return openPath(getDataFilePath(name), options);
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

  BadSectorMaskingFile openPath(String filePath, Disk.OpenOption... options) throws IOException {
    return new BadSectorMaskingFile(disk.openFile(filePath, options), disk, filePath);
  }

  private static String formatNumber(long number) {
    String digits = Long.toString(number);
    return "0".repeat(NUMBER_LENGTH - digits.length()) + digits;
  }
}
