import java.lang.management.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;
/** Turns ROUNDS TIMES NAME=CLASSPATH=RUN ...: CPU seconds of each warm load, the builds taking turns in one JVM. */
public class Turns {
  public static void main(String[] a) throws Exception {
    var os = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    int n = Integer.parseInt(a[0]), times = Integer.parseInt(a[1]);
    var loaders = new HashMap<String, ClassLoader>();
    double[][] t = new double[a.length][n];
    for (int r = -2; r < n; r++) for (int i = 2; i < a.length; i++) {
      String[] p = a[i].split("=");
      if (!loaders.containsKey(p[1])) { var urls = new ArrayList<URL>(); for (String s : p[1].split(":")) urls.add(Path.of(s).toUri().toURL()); loaders.put(p[1], new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())); }
      Class<?> source = loaders.get(p[1]).loadClass("io.cutcheck.trace.RunSource");
      var read = loaders.get(p[1]).loadClass("io.cutcheck.trace.Traces").getMethod("read", source);
      long c = os.getProcessCpuTime();
      for (int k = 0; k < times; k++) read.invoke(null, source.getMethod("of", Path.class).invoke(null, Path.of(p[2])));
      if (r >= 0) t[i][r] = (os.getProcessCpuTime() - c) / 1e9;
    }
    for (int i = 2; i < a.length; i++) { var s = new StringBuilder(); for (double x : t[i]) s.append(" %.2f".formatted(x));
      double[] q = new double[n]; for (int r = 0; r < n; r++) q[r] = t[i][r] / t[2][r]; Arrays.sort(q);
      System.out.printf("%-6s %-8s%s  ratio %.2f (%.2f to %.2f)%n", a[i].split("=")[0], a[i].split("=")[2], s, q[n / 2], q[0], q[n - 1]); }
  }
}
