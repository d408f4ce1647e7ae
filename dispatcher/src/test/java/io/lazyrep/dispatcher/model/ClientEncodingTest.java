package io.lazyrep.dispatcher.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientEncodingTest {
  @ParameterizedTest
  @CsvSource({
    "LATIN2, ł, b3",
    "LATIN3, ĝ, f8",
    "LATIN5, ğ, f0",
    "LATIN6, ŋ, bf",
    "LATIN7, ļ, ef",
    "LATIN8, ŵ, f0",
    "LATIN9, €, a4",
    "LATIN10, ș, ba",
    "ISO_8859_7, λ, eb",
    "WIN866, я, ef",
    "WIN874, ก, a1",
    "WIN1251, я, ff",
    "KOI8U, ї, a7",
    "UHC, 표, c7a5",
    "JOHAB, 표, ce61",
    "EUC_KR, 표, c7a5",
    "SJIS, 票, 955b",
    "SHIFT_JIS_2004, 票, 955b",
    "EUC_JP, 票, c9bc",
    "EUC_JP, ①髙№, ada18ff4fbade2",
    "EUC_JP, ―∥－～￠￡￢￤, a1bda1c2a1dda1c1a1f1a1f2a2cc8fa2c3",
    "EUC_TW, 卄, a4bf",
    "EUC_CN, 票, c6b1",
    "GBK, 票, c6b1",
    "GB18030, 票, c6b1",
    "BIG5, 票, b2bc",
    "UNICODE, é, c3a9",
    "SQL_ASCII, é, c3a9"
  })
  void convertsInBothDirections(String name, String text, String expectedHex) {
    String bytes = new String(HexFormat.of().parseHex(expectedHex), StandardCharsets.ISO_8859_1);
    assertThat(new ClientEncoding(name).encodeText(text)).isEqualTo(bytes);
    assertThat(new ClientEncoding(name).decodeText(bytes)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LATIN1", "LATIN8"})
  void refusesAMissingCharacter(String name) {
    assertThatThrownBy(() -> new ClientEncoding(name).encodeText("я")).hasMessageContaining(name);
  }
}
