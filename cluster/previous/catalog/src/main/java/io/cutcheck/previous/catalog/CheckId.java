package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.cutcheck.cluster.common.NameRule;

/** Names a check: its run, and a suite's name or a marked key, which no suite's name can equal. */
public record CheckId(String run, String name) {
  private static final String AD_HOC = "+";
  private static final String CHECKPOINT = "~";

  public CheckId {
    NameRule.require(run);
    boolean marked = name.startsWith(AD_HOC) || name.startsWith(CHECKPOINT);
    NameRule.require(marked ? name.substring(1) : name);
  }

  public static CheckId adHoc(String run, String key) {
    return new CheckId(run, AD_HOC + key);
  }

  public static CheckId checkpoint(String run, String key) {
    return new CheckId(run, CHECKPOINT + key);
  }

  @JsonIgnore
  public boolean isSuite() {
    return NameRule.isValid(name);
  }

  @JsonIgnore
  public boolean isAdHoc() {
    return name.startsWith(AD_HOC);
  }

  /** The name without its mark. */
  public String key() {
    return isSuite() ? name : name.substring(1);
  }

  @Override
  public String toString() {
    return run + "," + name;
  }
}
