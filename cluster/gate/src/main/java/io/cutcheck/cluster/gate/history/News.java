package io.cutcheck.cluster.gate.history;

/** Why a line does not excuse a failure. */
public enum News {
  NEW,
  BACK,
  ESCALATING
}
