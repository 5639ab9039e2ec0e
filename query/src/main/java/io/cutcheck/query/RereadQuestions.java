package io.cutcheck.query;

import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/**
 * The questions of a suite that may be too large for the heap. The first ones are kept. The garbage
 * collector may take any other, which is then parsed again, so that a small heap costs only time.
 * Soft references would fill the heap, and a node takes that for a job that must be stopped.
 */
final class RereadQuestions extends AbstractList<Question> implements RandomAccess {
  private final List<Question> kept = new ArrayList<>();
  private final List<WeakReference<Question>> others = new ArrayList<>();
  private final IntFunction<Question> reread;

  RereadQuestions(IntFunction<Question> reread) {
    this.reread = reread;
  }

  /** Only while the suite is being read. None is kept after one that is not. */
  void append(Question question, boolean isKept) {
    if (isKept && others.isEmpty()) {
      kept.add(question);
    } else {
      others.add(new WeakReference<>(question));
    }
  }

  /** A plain list if it keeps them all, so that the reader can go. */
  List<Question> finished() {
    return others.isEmpty() ? kept : this;
  }

  /** What the garbage collector may do at any time. */
  synchronized void forgetOthers() {
    others.forEach(WeakReference::clear);
  }

  @Override
  public Question get(int index) {
    return index < kept.size() ? kept.get(index) : other(index);
  }

  private synchronized Question other(int index) {
    Question question = others.get(index - kept.size()).get();
    if (question == null) {
      question = reread.apply(index);
      others.set(index - kept.size(), new WeakReference<>(question));
    }
    return question;
  }

  @Override
  public int size() {
    return kept.size() + others.size();
  }
}
