//! A Python process that runs `worker.py`.

use std::{collections::BTreeMap, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use pennon_proto::indexing::IndexBuild;
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdin, ChildStdout, Command},
    time::timeout,
};

use crate::{IndexerOptions, plan::Step};

const PYLANCE_MAJOR_VERSION: &str = "15";
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// Each may import the earlier ones.
const WORKER_MODULES: [(&str, &str); 3] = [
    ("index_messages", include_str!("index_messages.py")),
    ("index_segments", include_str!("index_segments.py")),
    ("vector_indexes", include_str!("vector_indexes.py")),
];
const PROXY_VARIABLES: [&str; 3] = ["HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"];

fn build_command(python: &Path, program: &str) -> Command {
    // `python -c` would import modules from the working directory.
    let program = format!("import sys; sys.path[:] = filter(None, sys.path)\n{program}");
    let mut command = Command::new(python);
    command.args(["-c", &program]).kill_on_drop(true);
    command
}

/// `worker.py`, after statements that define the modules which it imports.
fn format_worker_program() -> String {
    let define_module = |(name, source): (&str, &str)| {
        format!(
            "sys.modules['{name}'] = type(sys)('{name}'); exec({}, vars(sys.modules['{name}']))\n",
            json!(source)
        )
    };
    WORKER_MODULES.map(define_module).concat() + include_str!("worker.py")
}

/// Fails, with what is missing, unless `python` can run a worker. It does not import pylance.
pub async fn check_python(python: &Path) -> Result<()> {
    let program = "from importlib.metadata import version; print(version('pylance'))";
    let output = build_command(python, program).output();
    let output = timeout(CHECK_TIMEOUT, output).await.unwrap_or_else(|cause| Err(cause.into()));
    let output = output.with_context(|| format!("cannot run {}", python.display()))?;
    ensure!(
        String::from_utf8_lossy(&output.stdout).split('.').next() == Some(PYLANCE_MAJOR_VERSION),
        "{} lacks pylance {PYLANCE_MAJOR_VERSION}: install it with pip, or set PENNON_PYTHON",
        python.display()
    );
    Ok(())
}

/// Dropping it kills the process. The process also exits when its input closes.
pub struct Worker {
    process: Child,
    jobs: ChildStdin,
    replies: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    pub fn start(options: &IndexerOptions) -> Result<Self> {
        let mut command = build_command(&options.python, &format_worker_program());
        // Its own process group spares it the terminal's SIGINT.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        for name in PROXY_VARIABLES {
            command.env_remove(name).env_remove(name.to_lowercase());
        }
        command.envs(options.ca_file.iter().map(|path| ("SSL_CERT_FILE", path)));
        command.env("LANCE_LOG", std::env::var_os("LANCE_LOG").unwrap_or("error".into()));
        let mut process =
            command.spawn().with_context(|| format!("cannot run {}", options.python.display()))?;
        let jobs = process.stdin.take().expect("stdin is piped");
        let replies = BufReader::new(process.stdout.take().expect("stdout is piped")).lines();
        Ok(Self { process, jobs, replies })
    }

    /// Returns the error of each index that failed. After an `Err`, the worker is not usable.
    pub async fn run_build(
        &mut self,
        build: &IndexBuild,
        steps: &BTreeMap<&String, Vec<Step>>,
        options: &IndexerOptions,
    ) -> Result<BTreeMap<String, String>> {
        let name = &build.table_name;
        let job = json!({
            "table_uri": build.table_uri,
            "table_path": Vec::from_iter(name.namespace.iter().chain([&name.name])),
            "version": build.version,
            "storage_options": build.storage_options,
            "namespace_properties": {
                "uri": build.url,
                "header.x-api-key": options.api_key,
                "header.x-pennon-table-id": build.id.table_id.0.to_string(),
            },
            "steps": steps,
            "indexes": BTreeMap::from_iter(build.indexes.iter().map(|it| (&it.name, it))),
        });
        self.jobs
            .write_all(format!("{job}\n").as_bytes())
            .await
            .context("the worker has exited")?;
        match self.replies.next_line().await? {
            Some(reply) => serde_json::from_str(&reply).context("the worker's reply is malformed"),
            None => anyhow::bail!("the worker exited ({})", self.process.wait().await?),
        }
    }
}
