package io.cutcheck.verify.interval;

import java.util.List;
import java.util.Set;

/** The key that a name stands for, as an integer or as the code of its text. */
public final class KeyRead extends IntervalNode {
  private final QuantifiedName name;
  private final boolean asText;

  public KeyRead(QuantifiedName name, boolean asText) {
    super(List.of(), Set.of(name), false);
    this.name = name;
    this.asText = asText;
  }

  @Override
  protected void compute() {
    setExactly(asText ? name.map.keyCode(name.member) : name.map.keyInteger(name.member));
  }
}
