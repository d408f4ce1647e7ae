package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.RoleDefaults;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The custom parameters that got their first stored default after a session's login. They are
 * undefined for the session, but every backend defines them, and no command undefines one.
 */
public final class LaterDefaults {
  private final List<String> names = new ArrayList<>(0);

  public LaterDefaults(RoleDefaults current, ClientSettings.Login login, SessionState state) {
    for (String name : current.findDefaults(login.user()).keySet()) {
      if (SettingChange.isCustom(name)
          && !login.defaults().containsKey(name)
          && current.isPlaceholder(name)
          && !SettingTracker.hasDefined(state, name)) {
        names.add(name);
      }
    }
  }

  /** Takes the transaction's next statement. Returns an error if it reads such a parameter. */
  public @Nullable SqlError findRefusal(StatementProfile profile, CodeIndex code) {
    if (names.isEmpty()
        || profile.kind() == StatementKind.DDL
        || profile.kind() == StatementKind.ROLLBACK_TO) {
      return null;
    }
    names.removeAll(profile.effects().getCustomSettingNames());
    String text = profile.statement().text().toLowerCase(Locale.ROOT);
    Set<String> reachedNames = code.findReach(profile, profile.statement().text()).settingNames();
    for (String name : names) {
      if (reachedNames.contains(name)
          || (text.contains(name) && readsParameter(profile, text, name))) {
        return SqlError.ofUnsupported(
            "\"" + name + "\" got its default after this session started, and cannot be read in it",
            "Connect again, or SET the parameter.");
      }
    }
    return null;
  }

  private static boolean readsParameter(StatementProfile profile, String text, String name) {
    if (profile.kind() == StatementKind.SHOW) {
      List<Token> tokens = SqlLexer.tokenize(text);
      return name.equals(String.join("", tokens.stream().skip(1).map(Token::value).toList()));
    }
    return text.contains("current_setting") && text.contains("'" + name + "'");
  }
}
