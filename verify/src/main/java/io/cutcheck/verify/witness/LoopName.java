package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr.Domain;

/** A name that an aggregate binds, with the member that it stands for just now. */
final class LoopName {
  final String text;
  final Domain domain;

  /** A {@link PackedState}, a message, or the number of a key in its map. */
  long member;

  LoopName(String text, Domain domain) {
    this.text = text;
    this.domain = domain;
  }

  /** The member that a process, message or key stands for; a state needs its number too. */
  long memberFor(int number, int state, int[] cut) {
    if (isProcess() && number >= 0 && number < cut.length) {
      return PackedState.of(number, cut[number]);
    }
    return isState() ? PackedState.of(number, state) : number;
  }

  boolean isProcess() {
    return domain instanceof Domain.Processes || domain instanceof Domain.ProcessPairs;
  }

  boolean isKey() {
    return domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys;
  }

  boolean isState() {
    return !isKey() && !(domain instanceof Domain.MessageSet);
  }
}
