package io.lazyrep.certifier.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.state.CertifierState;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.writeset.TransactionId;
import org.junit.jupiter.api.Test;

class UploadAdmissionTest {
  private final CertifierState state = new CertifierState();
  private final UploadAdmission admission = new UploadAdmission(400);

  private static Command.Fragment createFirstFragment(int number, int totalBytes) {
    return new Command.Fragment(new TransactionId(0, 1, number), 0, totalBytes, new byte[1]);
  }

  private Command admitFragment(Command.Fragment fragment) {
    return admission.admitFragment(fragment, state.getUploadSizes());
  }

  private CommandResult applyCommand(Command command) {
    admission.recordApplied(command);
    return state.applyCommand(1, 1, command);
  }

  @Test
  void smallestReportedHeapLimitsAnUpload() {
    Command.Fragment fragment = createFirstFragment(1, 100);
    assertThat(admitFragment(fragment)).isSameAs(fragment);
    assertThat(admitFragment(createFirstFragment(2, 101))).isInstanceOf(Command.Abort.class);

    admission.recordHeapSize(new Command.ReportHeapSize("certifier-2", 200));
    assertThat(admitFragment(fragment))
        .isEqualTo(new Command.Abort(fragment.id(), Verdict.Cause.TOO_LARGE));

    admission.recordHeapSize(new Command.ReportHeapSize("certifier-2", 800));
    assertThat(admitFragment(fragment)).isSameAs(fragment);
  }

  @Test
  void uploadWaitsUntilProposedAndAppliedUploadsLeaveRoom() {
    applyCommand(new Command.BeginTerm(16, 16, 1));
    Command.Fragment first = createFirstFragment(1, 60);
    Command.Fragment second = createFirstFragment(2, 60);

    Command proposed = admitFragment(first);
    Command besideProposed = admitFragment(second);
    assertThat(applyCommand(proposed)).isInstanceOf(CommandResult.Done.class);
    assertThat(applyCommand(besideProposed)).isInstanceOf(CommandResult.UploadRejected.class);
    assertThat(applyCommand(admitFragment(second)))
        .isInstanceOf(CommandResult.UploadRejected.class);

    applyCommand(new Command.CancelUpload(first.id()));
    assertThat(applyCommand(admitFragment(second))).isInstanceOf(CommandResult.Done.class);
  }
}
