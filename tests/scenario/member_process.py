"""Runs a member's program in processes that are forked from one that has already imported torch."""

import multiprocessing
import multiprocessing.connection
import shutil
from dataclasses import replace
from functools import partial

from fedmerge.errors import FedmergeError
from tests.scenario import member_program
from tests.scenario.plan import Behaviour

_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload([member_program.__name__])


class MemberProcess:
    """``upload_round_index`` is the round in which the current job is due, or None if there is no job."""

    def __init__(self, plan, history, member_index, config_path, update_directory):
        self.name, self.config_path = config_path.stem, config_path
        self.profile = plan.draw_profile(member_index)
        self.upload_round_index = None
        self._plan, self._history, self._update_directory = plan, history, update_directory
        self._generator = plan.create_generator("jobs", member_index)
        self._job, self._processes = None, {}

    def train_model(self, round_index, behaviour, class_count):
        """Start a round and train. A crash before the upload happens now, so that a delayed update ages."""
        self._create_job(behaviour, class_count)
        if behaviour.loses_state:
            self.stop()
            shutil.rmtree(self.config_path.with_name(".fedmerge"), ignore_errors=True)
        error_code = self._call_program("train_model")
        if error_code == "crashed":
            error_code = self._call_program("train_model", resumes=behaviour.crash_point == "training")
        elif error_code is None and behaviour.crash_point and behaviour.delay_round_count:
            error_code = self._call_program("finish_round")
        if error_code in (None, "crashed"):
            self.upload_round_index = round_index + behaviour.delay_round_count

    def finish_round(self):
        self.upload_round_index = None
        if self._call_program("finish_round") == "crashed":
            self._call_program("finish_round")

    def deploy_model(self, class_count, personalize):
        self._create_job(Behaviour(), class_count)
        self._call_program("deploy_model", personalize=personalize)

    def stop(self):
        processes, self._processes = self._processes.values(), {}
        for process in processes:
            process.kill()
        for process in processes:
            process.join()

    def _create_job(self, behaviour, class_count):
        plan, index = self._plan, self.profile.index
        class_indices = [item for item in range(class_count) if plan.is_class_stocked(index, item)]
        plan.create_generator("labels", index).shuffle(class_indices)
        has_same_data = (
            self._job
            and self._job.class_indices == tuple(class_indices)
            and self._job.behaviour.omits_class == behaviour.omits_class
        )
        # These stacks change the model in place, and can prepare it only once.
        if not (self.profile.keeps_process and has_same_data) or self.profile.stack in ("fsdp", "accelerate"):
            self.stop()
        seed = self._generator.getrandbits(32)
        self._job = member_program.Job(
            plan,
            self.profile,
            behaviour,
            self.config_path,
            self._update_directory,
            tuple(class_indices),
            seed,
        )

    def _call_program(self, method_name, **options):
        """Record the call, and return its error code or None."""
        behaviour, call = self._job.behaviour, partial(self._send_call, method_name, options)
        try:
            self._history.trace_call(self.name, method_name, call, **vars(behaviour))
        except FedmergeError as error:
            return error.code
        return None

    def _start_ranks(self):
        self.config_path.with_name("store").unlink(missing_ok=True)
        for rank in range(self.profile.rank_count):
            connection, child_connection = _CONTEXT.Pipe()
            arguments = (child_connection, self.config_path.parent, rank, self.profile.rank_count)
            process = _CONTEXT.Process(target=member_program.serve_calls, args=arguments, daemon=True)
            process.start()
            child_connection.close()
            self._processes[connection] = process

    def _send_call(self, method_name, options):
        """As under torchrun, the end of one rank ends the others."""
        if not self._processes:
            self._start_ranks()
        pending, results = list(self._processes), []
        for connection in pending:
            connection.send((method_name, self._job, options))
        try:
            while pending:
                pending.remove(connection := multiprocessing.connection.wait(pending)[0])
                results.append(connection.recv())
        except EOFError:
            self.stop()
            self._job = replace(self._job, behaviour=replace(self._job.behaviour, crash_point=None))
            results = [("crashed", "The member's process ended.")]
        if len({error_code for error_code, _ in results}) > 1:
            raise FedmergeError("exception", f"The ranks have different results: {results}")
        if results[0][0]:
            raise FedmergeError(*results[0])
