package io.cutcheck.check;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Loads a second copy of detection in which any one branch can be given a bug. A comparison of two
 * integers gets an off-by-one; any other test is inverted, which drops an edge or a step, or takes
 * the wrong rewrite. Nothing here depends on how detection is written. For one thread.
 */
public final class PlantedBugs extends ClassLoader {
  static final int NONE = -1;

  private static final String DETECT = "io.cutcheck.detect.";
  private static final Set<Opcode> OF_TWO =
      EnumSet.of(Opcode.IF_ICMPLT, Opcode.IF_ICMPLE, Opcode.IF_ICMPGT, Opcode.IF_ICMPGE);
  private static final Set<Opcode> OF_SIGN =
      EnumSet.of(Opcode.IFLT, Opcode.IFLE, Opcode.IFGT, Opcode.IFGE);
  private static final Set<Opcode> OF_TRUTH = EnumSet.of(Opcode.IFEQ, Opcode.IFNE);

  /** A bug may loop for ever, or fill the heap; no right answer here takes this many branches. */
  private static final int MAX_BRANCHES = 600_000;

  private static int planted = NONE;
  private static int branchesLeft;
  private static BitSet reached = new BitSet();

  /** The class of each branch. */
  final List<String> branches = new ArrayList<>();

  PlantedBugs() {
    super(PlantedBugs.class.getClassLoader());
  }

  /**
   * Starts a trial with a bug at this branch, and returns the set of branches that it will reach.
   */
  static BitSet plant(int branch) {
    planted = branch;
    branchesLeft = branch == NONE ? Integer.MAX_VALUE : MAX_BRANCHES;
    reached = new BitSet();
    return reached;
  }

  public static int offByOne(int value, int branch) {
    return pass(branch) ? value + 1 : value;
  }

  public static int inverted(int value, int branch) {
    return !pass(branch) ? value : value == 0 ? 1 : 0;
  }

  public static void count() {
    if (--branchesLeft < 0) {
      throw new IllegalStateException("the bug does not end");
    }
  }

  private static boolean pass(int branch) {
    count();
    reached.set(branch);
    return branch == planted;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    boolean copied =
        name.startsWith(DETECT)
            || name.startsWith("io.cutcheck.check.") && !name.equals(getClass().getName());
    if (!copied) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] code = in.readAllBytes();
      if (name.startsWith(DETECT)) {
        var hierarchy =
            ClassHierarchyResolver.defaultResolver()
                .orElse(ClassHierarchyResolver.ofResourceParsing(getParent()));
        ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
        code =
            files.transformClass(
                files.parse(code),
                ClassTransform.transformingMethodBodies(
                    (out, element) -> instrument(name, out, element)));
      }
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private void instrument(String className, CodeBuilder out, CodeElement element) {
    Opcode test = element instanceof BranchInstruction branch ? branch.opcode() : Opcode.NOP;
    if (OF_TWO.contains(test) || OF_SIGN.contains(test) || OF_TRUTH.contains(test)) {
      out.loadConstant(branches.size())
          .invokestatic(
              ClassDesc.of(getClass().getName()),
              OF_TRUTH.contains(test) ? "inverted" : "offByOne",
              MethodTypeDesc.ofDescriptor("(II)I"));
      branches.add(className.substring(DETECT.length()));
    } else if (test == Opcode.GOTO) {
      // A loop that tests only for equality gets no bug, but one elsewhere can make it endless.
      out.invokestatic(
          ClassDesc.of(getClass().getName()), "count", MethodTypeDesc.ofDescriptor("()V"));
    }
    out.with(element);
  }
}
