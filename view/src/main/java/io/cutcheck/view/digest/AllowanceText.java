package io.cutcheck.view.digest;

import io.cutcheck.view.issues.Issue;
import java.math.BigDecimal;
import java.math.MathContext;

/** Says how far an excused issue could rise before a batch's gate would fail on it. */
final class AllowanceText {
  private static final MathContext DIGITS = new MathContext(2);

  private AllowanceText() {}

  static String sentence(Issue.Allowance it) {
    String allowed = "Its allowance is " + percent((double) it.failed() / it.runs());
    if (it.key() == null) {
      return it.leastNoticedRate() == null
          ? allowed + ", and this batch is too small to be sure to notice a rise"
          : allowed + ", and the least rate that this batch is sure to notice is " + leastRate(it);
    }
    return it.leastNoticedRate() == null
        ? allowed + ", and this batch is too small to notice a rise"
        : allowed + ", and the least rate that this batch could notice is " + leastRate(it);
  }

  static String leastRate(Issue.Allowance it) {
    return it.leastNoticedRate() == null ? "none" : percent(it.leastNoticedRate());
  }

  private static String percent(double share) {
    return BigDecimal.valueOf(100 * share).round(DIGITS).stripTrailingZeros().toPlainString() + "%";
  }
}
