package io.cutcheck.cli.options;

import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option that names a server. */
public final class HttpUrlConverter implements ITypeConverter<URI> {
  private static final int HIGHEST_PORT = 65_535;

  @Override
  public URI convert(String text) {
    if (!text.contains("://")) {
      throw new TypeConversionException("write http://%s or https://%s".formatted(text, text));
    }
    try {
      URI url = new URI(text);
      if (text.matches("https?://.*") && url.getHost() != null && url.getPort() <= HIGHEST_PORT) {
        return url;
      }
      throw notAUrl(text);
    } catch (URISyntaxException e) {
      throw notAUrl(text);
    }
  }

  private static TypeConversionException notAUrl(String text) {
    return new TypeConversionException(text + " is not like http://127.0.0.1:7700");
  }
}
