//! A worker: one single-threaded process that loads its share of the tables, and sends and checks
//! the fetches of its share of the agents.

mod load;
mod reader;
mod task_pool;
mod traffic;

use std::{cell::RefCell, rc::Rc, sync::Arc};

use anyhow::{Context, Result, bail};
use tokio::{net::TcpStream, sync::mpsc};

use self::{reader::Reader, traffic::Traffic};
use crate::{
    clock::{ClockOffset, RunClock, get_monotonic_s, sleep_for},
    deployment::count_own_sockets,
    generator::Generator,
    protocol::{
        Challenge, MessageReader, MessageWriter, PROTOCOL_NAME, ToCoordinator, ToWorker,
        split_stream,
    },
    service::Credentials,
};

const PROBE_INTERVAL_S: f64 = 0.1;
/// Workers on other machines may start before the coordinator.
const CONNECT_TIMEOUT_S: u32 = 120;
const CONTROL_QUEUE_LENGTH: usize = 1024;

#[derive(Debug, clap::Args)]
pub struct WorkerArguments {
    /// The address that `bench run --listen` listens on
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: String,
    #[command(flatten)]
    credentials: Credentials,
}

struct Control {
    incoming: mpsc::Receiver<ToWorker>,
    outgoing: mpsc::Sender<ToCoordinator>,
    offset: Rc<RefCell<ClockOffset>>,
}

/// Serves one run. Call it on a `LocalRuntime`.
pub async fn run_worker(arguments: WorkerArguments) -> Result<()> {
    let (reader, mut writer) = split_stream(connect_to_coordinator(&arguments.coordinator).await?)?;
    let challenge: Challenge = rand::random();
    writer.send_message(&PROTOCOL_NAME).await?;
    writer.send_message(&challenge).await?;
    let (incoming_sender, incoming) = mpsc::channel(CONTROL_QUEUE_LENGTH);
    let (outgoing, outgoing_receiver) = mpsc::channel(CONTROL_QUEUE_LENGTH);
    let offset = Rc::new(RefCell::new(ClockOffset::UNKNOWN));
    let control = Control { incoming, outgoing, offset: offset.clone() };
    // Separate tasks, so that a control message does not poll the fetch scheduler.
    let phases = tokio::task::spawn_local(run_phases(control, challenge, arguments.credentials));
    let mut receiver = std::pin::pin!(receive_messages(reader, incoming_sender, offset));
    // The queue of outgoing messages closes when the phases end.
    let result = tokio::select! {
        result = send_messages(&mut writer, outgoing_receiver) => result.map(|()| phases)?.await?,
        result = &mut receiver => return result,
    };
    let message = match &result {
        Ok(statistics) => ToCoordinator::Finished(Box::new(statistics.clone())),
        Err(error) => ToCoordinator::Failed(format!("{error:#}")),
    };
    writer.send_message(&message).await?;
    // Closing a socket with unread bytes resets it, which could discard the last message.
    receiver.await.ok();
    result.map(drop)
}

async fn connect_to_coordinator(address: &str) -> Result<TcpStream> {
    for _ in 0..CONNECT_TIMEOUT_S {
        if let Ok(stream) = TcpStream::connect(address).await {
            return Ok(stream);
        }
        sleep_for(1.0).await;
    }
    TcpStream::connect(address)
        .await
        .with_context(|| format!("cannot reach the coordinator {address}"))
}

async fn receive_messages(
    mut reader: MessageReader,
    incoming: mpsc::Sender<ToWorker>,
    offset: Rc<RefCell<ClockOffset>>,
) -> Result<()> {
    loop {
        match reader.receive_message().await? {
            ToWorker::ProbeReply { sent_s, remote_s } => {
                offset.borrow_mut().apply_probe(sent_s, remote_s, get_monotonic_s());
            }
            // The receiver is closed only when the run has ended.
            message => drop(incoming.send(message).await),
        }
    }
}

async fn send_messages(
    writer: &mut MessageWriter,
    mut outgoing: mpsc::Receiver<ToCoordinator>,
) -> Result<()> {
    let mut probe_timer =
        tokio::time::interval(std::time::Duration::from_secs_f64(PROBE_INTERVAL_S));
    loop {
        let message = tokio::select! {
            _ = probe_timer.tick() => ToCoordinator::Probe { sent_s: get_monotonic_s() },
            message = outgoing.recv() => match message {
                Some(message) => message,
                None => return Ok(()),
            },
        };
        writer.send_message(&message).await?;
    }
}

async fn run_phases(
    mut control: Control,
    challenge: Challenge,
    credentials: Credentials,
) -> Result<crate::statistics::FetchStatistics> {
    let Some(ToWorker::Load(setup)) = control.incoming.recv().await else { bail!("expected Load") };
    let setup = setup.verify_setup(&challenge, &credentials)?;
    let generator = Arc::new(Generator::new(setup.source.parse_workload()?));
    let loaded_tables = load::load_tables(&generator, &setup, &credentials).await?;
    control.outgoing.send(ToCoordinator::Loaded(loaded_tables)).await?;

    let Some(ToWorker::Connect(tables)) = control.incoming.recv().await else {
        bail!("expected Connect")
    };
    let other_socket_count = count_own_sockets();
    let reader = Reader::connect(&generator, &setup, &credentials, &tables).await?;
    if setup.is_same_machine {
        control.offset = Rc::new(RefCell::new(ClockOffset::SAME_MACHINE));
    }
    let mut traffic = Traffic::new(generator, setup, reader, &tables, control.offset.clone());
    traffic.other_socket_count = other_socket_count;
    control.outgoing.send(ToCoordinator::Ready).await?;

    let Some(ToWorker::Preload) = control.incoming.recv().await else { bail!("expected Preload") };
    traffic.preload_rows().await?;
    while !control.offset.borrow().get_bounds(0.0)[0].is_finite() {
        sleep_for(PROBE_INTERVAL_S).await;
    }
    control.outgoing.send(ToCoordinator::Ready).await?;

    let Some(ToWorker::Start { origin_s }) = control.incoming.recv().await else {
        bail!("expected Start")
    };
    let [min_offset_s, max_offset_s] = control.offset.borrow().get_bounds(get_monotonic_s());
    traffic.clock = RunClock { origin_s: origin_s - min_offset_s.midpoint(max_offset_s) };
    traffic.coordinator_origin_s = origin_s;
    Rc::new(traffic).run_traffic(control.incoming, control.outgoing).await
}
