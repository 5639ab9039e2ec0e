package io.cutcheck.query;

/** Whether a query asks about some consistent cut or about every schedule. */
public enum Modality {
  POSSIBLY,
  DEFINITELY
}
