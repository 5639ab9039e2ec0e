package io.cutcheck.testkit;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Loads a second copy of one module in which any one site can be given a bug. A comparison of two
 * integers gets an off-by-one; any other test is inverted, which drops an edge or a step, or takes
 * the wrong rewrite. Sums and differences can be made sites too, and are then off by one. Nothing
 * here depends on how the module is written. Each thread has its own bug.
 */
public final class PlantedBugs {
  public static final int NONE = -1;

  private static final Set<Opcode> OF_ORDER =
      EnumSet.of(
          Opcode.IF_ICMPLT,
          Opcode.IF_ICMPLE,
          Opcode.IF_ICMPGT,
          Opcode.IF_ICMPGE,
          Opcode.IFLT,
          Opcode.IFLE,
          Opcode.IFGT,
          Opcode.IFGE);
  private static final Set<Opcode> OF_TRUTH = EnumSet.of(Opcode.IFEQ, Opcode.IFNE);
  private static final Set<Opcode> OF_EQUALITY = EnumSet.of(Opcode.IF_ICMPEQ, Opcode.IF_ICMPNE);
  private static final Set<Opcode> SUMS = EnumSet.of(Opcode.IADD, Opcode.ISUB);
  private static final Set<Opcode> LONG_SUMS = EnumSet.of(Opcode.LADD, Opcode.LSUB);

  private final String module;
  private final boolean thorough;
  private final List<Site> sites = new ArrayList<>();
  private final Map<Site, Integer> numbers = new HashMap<>();

  /**
   * One bug that can be planted.
   *
   * @param className without the module's prefix
   * @param index tells apart the sites of one line
   */
  public record Site(String className, int line, int index, String bug) {
    public String packageName() {
      return className.contains(".") ? className.split("\\.")[0] : "(top)";
    }

    @Override
    public String toString() {
      return "%s:%d #%d %s".formatted(className, line, index, bug);
    }
  }

  /** The only kind of thread on which a copy can run. */
  static final class TrialThread extends Thread {
    private int planted = NONE;
    private long sitesLeft;
    private BitSet reached;

    TrialThread(Runnable work) {
      super(work);
    }
  }

  /**
   * What one call did.
   *
   * @param result null if it failed in any way
   * @param reached the sites that it passed; recorded only without a bug
   * @param passed how often it passed a site
   */
  public record Trial<T>(T result, BitSet reached, long passed, boolean wasStopped) {}

  /**
   * @param module the prefix of its classes
   * @param thorough whether to plant off-by-ones in both directions, and in equalities and sums
   */
  public PlantedBugs(String module, boolean thorough) {
    this.module = module;
    this.thorough = thorough;
  }

  /** The sites of the classes loaded so far. Copies of one source share their numbers. */
  public synchronized List<Site> sites() {
    return List.copyOf(sites);
  }

  /**
   * Makes the call with a bug at this site. A bug may loop for ever or fill the heap, so the call
   * is stopped once it has passed so many sites.
   */
  public static <T> Trial<T> run(int site, long mostSites, Supplier<T> call) {
    TrialThread thread = (TrialThread) Thread.currentThread();
    thread.planted = site;
    thread.sitesLeft = mostSites;
    thread.reached = site == NONE ? new BitSet() : null;
    T result;
    try {
      result = call.get();
    } catch (RuntimeException | AssertionError _) {
      result = null;
    } catch (VirtualMachineError _) {
      // Whether the stack or the limit ends a recursion first depends on the JIT compiler.
      thread.sitesLeft = -1;
      result = null;
    }
    return new Trial<>(result, thread.reached, mostSites - thread.sitesLeft, thread.sitesLeft < 0);
  }

  /** Applies the function to all items, on {@link TrialThread}s: eight, or half the cores. */
  public static <T, R> List<R> onTrialThreads(List<T> items, Function<T, R> function) {
    int cores = Runtime.getRuntime().availableProcessors();
    int threads = Integer.getInteger("threads", Math.clamp(8, cores / 2, cores));
    try (var pool = Executors.newFixedThreadPool(threads, TrialThread::new)) {
      return items.stream()
          .map(item -> CompletableFuture.supplyAsync(() -> function.apply(item), pool))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  /** Runs the static initialisers of these classes of a copy, with no bug. */
  public static void initialise(List<String> classes, ClassLoader copy) {
    onTrialThreads(
        List.of(copy),
        _ -> {
          ((TrialThread) Thread.currentThread()).sitesLeft = Long.MAX_VALUE;
          for (String name : classes) {
            try {
              Class.forName(name, true, copy);
            } catch (ClassNotFoundException e) {
              throw new AssertionError(e);
            }
          }
          return copy;
        });
  }

  public static int plusOne(int value, int site) {
    return pass(site) ? value + 1 : value;
  }

  public static long plusOne(long value, int site) {
    return pass(site) ? value + 1 : value;
  }

  public static int minusOne(int value, int site) {
    return pass(site) ? value - 1 : value;
  }

  public static long minusOne(long value, int site) {
    return pass(site) ? value - 1 : value;
  }

  /**
   * An off-by-one in the right side of a test of whether {@code compare(left, right) == sign}. The
   * site counts as reached only where the bug would change that, since only there can it do harm.
   */
  public static int shifted(int left, int right, int sign, int shift, int site) {
    boolean matters =
        (Integer.compare(left, right) == sign) != (Integer.compare(left, right + shift) == sign);
    if (!matters) {
      count();
      return right;
    }
    return pass(site) ? right + shift : right;
  }

  public static int inverted(int value, int site) {
    return !pass(site) ? value : value == 0 ? 1 : 0;
  }

  public static void count() {
    if (--((TrialThread) Thread.currentThread()).sitesLeft < 0) {
      throw new IllegalStateException("the bug does not end");
    }
  }

  private static boolean pass(int site) {
    count();
    TrialThread thread = (TrialThread) Thread.currentThread();
    if (thread.reached != null) {
      thread.reached.set(site);
    }
    return site == thread.planted;
  }

  /** A new instance of a class of this package, which sees an instrumented copy of the module. */
  public <T> T load(Class<? extends T> type, Class<T> as, ClassLoader source)
      throws ReflectiveOperationException {
    ClassLoader copy = new CopyLoader(module, type, source, this::instrumented);
    return as.cast(copy.loadClass(type.getName()).getConstructor().newInstance());
  }

  private byte[] instrumented(byte[] code) {
    var hierarchy =
        ClassHierarchyResolver.defaultResolver()
            .orElse(ClassHierarchyResolver.ofResourceParsing(getClass().getClassLoader()));
    ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
    var model = files.parse(code);
    String name = model.thisClass().asInternalName().replace('/', '.').substring(module.length());
    return files.transformClass(
        model, ClassTransform.transformingMethodBodies(new Instrumenter(name)));
  }

  private final class Instrumenter implements CodeTransform {
    private final String className;
    private final Map<Integer, Integer> sitesOnLine = new HashMap<>();
    private int line;

    Instrumenter(String className) {
      this.className = className;
    }

    @Override
    public void accept(CodeBuilder out, CodeElement element) {
      line = element instanceof LineNumber number ? number.line() : line;
      Opcode test = element instanceof BranchInstruction it ? it.opcode() : Opcode.NOP;
      if (OF_TRUTH.contains(test)) {
        addSite(out, "inverted", "I");
      } else if (thorough && (OF_ORDER.contains(test) || OF_EQUALITY.contains(test))) {
        addShift(out, test, 1);
        addShift(out, test, -1);
      } else if (OF_ORDER.contains(test)) {
        addSite(out, "plusOne", "I");
      } else if (test == Opcode.GOTO || OF_EQUALITY.contains(test)) {
        // A loop may have no site of its own, and yet be made endless by one elsewhere.
        out.invokestatic(hooks(), "count", MethodTypeDesc.ofDescriptor("()V"));
      }
      out.with(element);
      if (thorough
          && element instanceof OperatorInstruction it
          && (SUMS.contains(it.opcode()) || LONG_SUMS.contains(it.opcode()))) {
        String type = SUMS.contains(it.opcode()) ? "I" : "J";
        addSite(out, "plusOne", type);
        addSite(out, "minusOne", type);
      }
    }

    /** Replaces the operand on top of the stack by what {@link #shifted} makes of it. */
    private void addShift(CodeBuilder out, Opcode test, int shift) {
      boolean hasTwoOperands = test.name().startsWith("IF_ICMP");
      if (hasTwoOperands) {
        out.dup2();
      } else {
        out.iconst_0().swap();
      }
      int sign =
          switch (test) {
            case IF_ICMPLT, IF_ICMPGE, IFGT, IFLE -> -1;
            case IF_ICMPGT, IF_ICMPLE, IFLT, IFGE -> 1;
            default -> 0;
          };
      out.loadConstant(sign)
          .loadConstant(shift)
          .loadConstant(nextSite(shift > 0 ? "plusOne" : "minusOne"))
          .invokestatic(hooks(), "shifted", MethodTypeDesc.ofDescriptor("(IIIII)I"));
      if (hasTwoOperands) {
        out.swap().pop();
      }
    }

    private int nextSite(String bug) {
      return numberOf(new Site(className, line, sitesOnLine.merge(line, 1, Integer::sum), bug));
    }

    private void addSite(CodeBuilder out, String bug, String type) {
      out.loadConstant(nextSite(bug))
          .invokestatic(hooks(), bug, MethodTypeDesc.ofDescriptor("(" + type + "I)" + type));
    }
  }

  private synchronized int numberOf(Site site) {
    if (numbers.putIfAbsent(site, sites.size()) == null) {
      sites.add(site);
    }
    return numbers.get(site);
  }

  private static ClassDesc hooks() {
    return ClassDesc.of(PlantedBugs.class.getName());
  }
}
