package io.cutcheck.view.issues;

import java.util.List;

/**
 * What is stored of an issue, so that it keeps its id when its first nights expire, and what a
 * person has said of it. The notes say why, and may be null.
 *
 * @param fingerprints the ids of those with which it began
 * @param mergedInto the id of the issue as a part of which it is shown, or null
 */
public record KnownIssue(
    String id,
    List<String> fingerprints,
    boolean muted,
    String muteNote,
    String mergedInto,
    String mergeNote) {
  public KnownIssue withMuted(boolean mute, String why) {
    return new KnownIssue(id, fingerprints, mute, why, mergedInto, mergeNote);
  }

  public KnownIssue withMergedInto(String other, String why) {
    return new KnownIssue(id, fingerprints, muted, muteNote, other, why);
  }
}
