package io.cutcheck.testkit;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.UnaryOperator;

/**
 * Defines a second, changed copy of one module's classes. It also copies the test class that calls
 * the module, and {@code check}'s own classes, so that they see the copy.
 */
public final class CopyLoader extends ClassLoader {
  private static final String CHECK = "io.cutcheck.check.";

  private final String module;
  private final Class<?> caller;
  private final ClassLoader source;
  private final UnaryOperator<byte[]> change;

  /**
   * @param module the prefix of its classes
   * @param source has the class files of the module
   */
  public CopyLoader(
      String module, Class<?> caller, ClassLoader source, UnaryOperator<byte[]> change) {
    super(CopyLoader.class.getClassLoader());
    this.module = module;
    this.caller = caller;
    this.source = source;
    this.change = change;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    if (name.startsWith(module)) {
      return define(name, change.apply(bytes(name, source)));
    }
    Class<?> original = getParent().loadClass(name);
    boolean isCopied =
        name.startsWith(caller.getName())
            || name.startsWith(CHECK)
                && placeOf(original).equals(placeOf(getParent().loadClass(CHECK + "Checker")));
    return isCopied ? define(name, bytes(name, getParent())) : original;
  }

  private static Object placeOf(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }

  private Class<?> define(String name, byte[] code) {
    return defineClass(name, code, 0, code.length);
  }

  private static byte[] bytes(String name, ClassLoader from) throws ClassNotFoundException {
    try (InputStream in = from.getResourceAsStream(name.replace('.', '/') + ".class")) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
