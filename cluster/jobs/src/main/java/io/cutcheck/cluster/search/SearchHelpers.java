package io.cutcheck.cluster.search;

/** The other machines that run the units of one search. */
public interface SearchHelpers {
  /** For a search that has only its own machine. */
  Source NONE =
      (_, _) ->
          new SearchHelpers() {
            @Override
            public int working() {
              return 0;
            }

            @Override
            public void invite() {
              // There is nobody to ask.
            }

            @Override
            public void dismiss() {
              // Nobody has come.
            }
          };

  /** Finds them. */
  interface Source {
    SearchHelpers of(PendingUnits units, SearchInvitation invitation);
  }

  /** How many are running units now. */
  int working();

  /** Asks for more. It is called every few hundredths of a second, and must not block. */
  void invite();

  /** Frees them for other searches. Any that don't hear of it give up by themselves. */
  void dismiss();
}
