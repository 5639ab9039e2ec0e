/**
 * Runs google-java-format over every source file, with the flags given. The usual Maven plugins
 * parse with Maven's own JDK, which may be too old for this code.
 */
void main(String[] arguments) throws Exception {
  String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
  List<String> command = new ArrayList<>(List.of(java, "-XX:TieredStopAtLevel=1", "-jar"));
  command.addAll(List.of(arguments));
  try (Stream<Path> files = Files.walk(Path.of("."))) {
    files
        .map(Path::toString)
        .filter(file -> file.endsWith(".java") && file.matches("\\./(cluster/|examples/)?[^/]+/src/\\w+/java/.*"))
        .forEach(command::add);
  }
  int exit = new ProcessBuilder(command).inheritIO().start().waitFor();
  if (exit != 0) {
    System.err.println("The files above are not formatted. Run scripts/format.");
  }
  System.exit(exit);
}
