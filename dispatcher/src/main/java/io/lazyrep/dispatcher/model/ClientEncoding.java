package io.lazyrep.dispatcher.model;

import io.lazyrep.core.SqlErrorException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts the texts that the dispatcher interprets or sends for one {@code client_encoding}.
 * Encoded text has one char for each byte.
 */
public record ClientEncoding(String name) {
  private static final int FIRST_TABLE_BYTE = 0xa0;

  // The characters of the bytes from FIRST_TABLE_BYTE, for the parts of ISO 8859 that Java lacks.
  private static final String LATIN6_TABLE =
      "\u00a0ĄĒĢĪĨĶ§ĻĐŠŦŽ\u00adŪŊ°ąēģīĩķ·ļđšŧž―ūŋĀÁÂÃÄÅÆĮČÉĘËĖÍÎÏÐŅŌÓÔÕÖŨØŲÚÛÜÝÞßāáâãäåæįčéęëėíîïðņōóôõöũøųúûüýþĸ";
  private static final String LATIN8_TABLE =
      "\u00a0Ḃḃ£ĊċḊ§Ẁ©ẂḋỲ\u00ad®ŸḞḟĠġṀṁ¶ṖẁṗẃṠỳẄẅṡÀÁÂÃÄÅÆÇÈÉÊËÌÍÎÏŴÑÒÓÔÕÖṪØÙÚÛÜÝŶßàáâãäåæçèéêëìíîïŵñòóôõöṫøùúûüýŷÿ";

  /** By encoding, the hexadecimal bytes of the characters that PostgreSQL maps unlike Java. */
  private static final Map<String, Map<String, String>> OVERRIDES =
      Map.of(
          "EUC_JP",
          Map.of(
              "―", "a1bd", "№", "ade2", "∥", "a1c2", "－", "a1dd", "～", "a1c1", "￠", "a1f1", "￡",
              "a1f2", "￢", "a2cc", "￤", "8fa2c3"),
          "EUC_TW",
          Map.of("卄", "a4bf"));

  public String decodeText(String bytes) {
    String table = findTable();
    if (table == null) {
      Charset charset = getCharset();
      String text = new String(bytes.getBytes(StandardCharsets.ISO_8859_1), charset);
      for (Map.Entry<String, String> override : OVERRIDES.getOrDefault(name, Map.of()).entrySet()) {
        String javaCharacter = new String(HexFormat.of().parseHex(override.getValue()), charset);
        text = text.replace(javaCharacter, override.getKey());
      }
      return text;
    }
    int[] characters =
        bytes
            .chars()
            .map(code -> code < FIRST_TABLE_BYTE ? code : table.charAt(code - FIRST_TABLE_BYTE))
            .toArray();
    return new String(characters, 0, characters.length);
  }

  /** Throws 22P05 if the encoding lacks a character of {@code text}. */
  public String encodeText(String text) {
    String table = findTable();
    if (table != null) {
      int[] codes = text.chars().map(character -> encodeCharacter(character, table)).toArray();
      return new String(codes, 0, codes.length);
    }
    Charset charset = getCharset();
    Map<String, String> overrides = OVERRIDES.get(name);
    if (overrides == null) {
      return encodeText(text, charset);
    }
    return text.codePoints()
        .mapToObj(Character::toString)
        .map(
            character -> {
              String hex = overrides.get(character);
              return hex == null
                  ? encodeText(character, charset)
                  : new String(HexFormat.of().parseHex(hex), StandardCharsets.ISO_8859_1);
            })
        .collect(Collectors.joining());
  }

  private String encodeText(String text, Charset charset) {
    if (!charset.equals(StandardCharsets.UTF_8) && !charset.newEncoder().canEncode(text)) {
      throw createConversionError();
    }
    return new String(text.getBytes(charset), StandardCharsets.ISO_8859_1);
  }

  private int encodeCharacter(int character, String table) {
    if (character < FIRST_TABLE_BYTE) {
      return character;
    }
    int index = table.indexOf(character);
    if (index < 0) {
      throw createConversionError();
    }
    return FIRST_TABLE_BYTE + index;
  }

  private SqlErrorException createConversionError() {
    return new SqlErrorException(
        "22P05", "a character of a notification cannot be converted to client_encoding " + name);
  }

  private @Nullable String findTable() {
    return switch (name) {
      case "LATIN6" -> LATIN6_TABLE;
      case "LATIN8" -> LATIN8_TABLE;
      default -> null;
    };
  }

  /** ASCII is a subset of every encoding, so it stands in for one that Java lacks. */
  private Charset getCharset() {
    String charsetName =
        switch (name) {
          case "", "SQL_ASCII", "UNICODE" -> "UTF-8";
          case "LATIN7" -> "ISO-8859-13";
          case "WIN866" -> "IBM866";
          case "EUC_JP" -> "x-eucJP-Open";
          case "UHC" -> "x-windows-949";
          case "SJIS" -> "windows-31j";
          case "SHIFT_JIS_2004" -> "x-SJIS_0213";
          default ->
              name.replace("WIN", "windows-")
                  .replace("ISO_8859_", "ISO-8859-")
                  .replace("KOI8", "KOI8-");
        };
    return Charset.isSupported(charsetName)
        ? Charset.forName(charsetName)
        : StandardCharsets.US_ASCII;
  }
}
