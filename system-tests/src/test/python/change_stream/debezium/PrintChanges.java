import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.util.Properties;

/** Prints the value of each Debezium event as a line. The arguments are its KEY=VALUE settings. */
public final class PrintChanges {
  private PrintChanges() {}

  public static void main(String[] arguments) {
    Properties settings = new Properties();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      settings.setProperty(parts[0], parts[1]);
    }
    DebeziumEngine.create(Json.class)
        .using(settings)
        .notifying(event -> System.out.println(event.value()))
        .build()
        .run();
  }
}
