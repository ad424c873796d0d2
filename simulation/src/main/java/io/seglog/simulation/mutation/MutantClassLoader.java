package io.seglog.simulation.mutation;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** A second copy of the class path, in which one source file is patched and compiled in memory. */
public final class MutantClassLoader extends URLClassLoader {
  private final Map<String, ByteArrayOutputStream> bytecodeByClassName = new HashMap<>();

  /** Throws {@link IllegalStateException} if {@code mutation} no longer applies or compiles. */
  public MutantClassLoader(Path repositoryRoot, Mutation mutation) throws IOException {
    this(repositoryRoot, mutation.getPatch());
  }

  public MutantClassLoader(Path repositoryRoot, SourcePatch patch) throws IOException {
    super(new URL[0], ClassLoader.getPlatformClassLoader());
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      addURL(Path.of(entry).toUri().toURL());
    }
    Path sourcePath = repositoryRoot.resolve(patch.getSourcePath());
    JavaFileObject source =
        SimpleJavaFileObject.forSource(
            sourcePath.toUri(), patch.patchSource(Files.readString(sourcePath)));
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    var messages = new StringWriter();
    try (var fileManager = new InMemoryOutput(compiler.getStandardFileManager(null, null, null))) {
      if (!compiler
          .getTask(messages, fileManager, null, List.of("-proc:none"), null, List.of(source))
          .call()) {
        throw new IllegalStateException("patch=" + patch + " does not compile: " + messages);
      }
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    ByteArrayOutputStream bytecode = bytecodeByClassName.get(name);
    return bytecode == null
        ? super.findClass(name)
        : defineClass(name, bytecode.toByteArray(), 0, bytecode.size());
  }

  private final class InMemoryOutput extends ForwardingJavaFileManager<JavaFileManager> {
    InMemoryOutput(JavaFileManager delegate) {
      super(delegate);
    }

    @Override
    public JavaFileObject getJavaFileForOutput(
        Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
      return new SimpleJavaFileObject(URI.create("memory:///" + className), kind) {
        @Override
        public OutputStream openOutputStream() {
          return bytecodeByClassName.computeIfAbsent(className, _ -> new ByteArrayOutputStream());
        }
      };
    }
  }
}
