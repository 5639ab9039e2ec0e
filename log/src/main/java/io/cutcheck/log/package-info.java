/**
 * Writes the logs that cutcheck checks, from any program on Java 11 or later.
 *
 * <pre>{@code
 * try (RunLog run = RunLog.create(Path.of("run"))) {
 *   ProcessLog a = run.process("a", Map.of("token", true));
 *   ProcessLog b = run.process("b", Map.of("token", false));
 *   String id = a.event().set("token", false).send("b"); // carry the id in the real message
 *   b.event().receive(id).set("token", true).log();
 * }
 * }</pre>
 */
package io.cutcheck.log;
